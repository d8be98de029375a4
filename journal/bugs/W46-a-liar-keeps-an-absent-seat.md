# W46. One liar kept a quitter's seat

**State:** fixed in version 7, by [the countersignature](../countersigning.md). What is left, below, is of version 6. **Found by:** the search.

## How it showed
A seat quit while it was out, and one liar went on calling it heard. It was never timed out, and its idle kart kept its place. That was so among four or five, and wherever a bare quorum raced.

## Cause
A window ran only on a quorum's marks, and one that doesn't run counts at the finish as the seat's having been heard.

## Fix
With `m` for a minority, the absent seat is one of the `m`, so at most `m − 1` racers lie. Its window now runs if all racers but `m − 1` miss it, and they are more than a minority of the roster (`protocol/roll.rs::needed_to_miss`). Replays of version 5 keep the old count.

Among fewer no count will do, but a quitter is still there, and can say so itself. Only its marks don't count while it is out, and nobody vouched for a leaver. Now the racers do, once it has been out for two windows, or at the finish of a race with a bare quorum
(`policy/player.rs::to_bring_back`). Liars can't keep it from being readmitted, and its first input then dates its leave from its suspension.

| when to vouch for a leaver | why not, or why |
|---|---|
| Always | One that is back in the last 30 frames is last, but not removed. Two rows and a fault test with no shielding liar failed on that. |
| Once its window is seen not to run | A liar needs to call it heard in only one frame after the finish. |
| **When it is overdue, and at the finish** | A window can't close for 140 frames after the last, which is time enough. |

A tester found that a quitter which had been cut off both ways for 5 s was not brought back. It needs a snapshot to sign again, and a leaver that the rest can spare asks for none, since a report says only one of the two.
But it can fetch without that: the report only brings offers, for which it waited before it would load. It now goes by the newest certificate that the votes have given it (`policy/diagnosis.rs::knows_the_newest`).
To report `Leave` and `Snapshot` in turn was not built: a peer that heard the second first would take it for a sign of life. Among three and four, with cuts of 6 to 10 s, the quitter kept its place in 20 of 20, and now in none (`a-quitter-far-behind-and-a-liar`).

## What is left
A whole minority of liars can keep a seat that is dead or cut off, as one can among three or four. So can one once eight have shrunk to six or five, since fewer marks than a quorum would let a minority of the roster [remove an honest seat](W624-most-of-a-shrunken-race-accuse.md). Three things limit what any rule can do there.

- **It can't rank that seat last.** The honest racers are no quorum, so the liar withholds any result that it dislikes. The race is then rated by its standings, which have the kart where it coasted.
- **It can't stop friends.** A liar with the quitter's key signs whatever is asked for, and the run is then that of a player who stays and idles, and has that place by right.
- **No count of marks tells the cases apart.** Among four, two say unheard and one heard both when one liar shields a quitter and when two accuse a rival. To believe the two would let a team remove its opponent, which cheaters have a reason to do.

So the most to be had is no result in place of this one. That was built: a voter refused the finish while it did not itself hear a member that had been out at the last frame. Each race ran on 10 seeds.

| race | faulty, of four | as it is | with the refusal |
|---|---|---|---|
| `a-death-and-a-liar-among-four` | two | 6 results in which the dead seat is not last | none such |
| `a-liar-that-is-out-shows-itself-to-one` | one | a result | no result in 10 |

Two voters see the same in both races, so no rule of theirs can refuse the one and not the other. The refusal lets any one loser of three or four deny the result that an honest, timely quorum is promised, and the league would then rate
the dead seat's coasting kart by the standings all the same. So it was left out.
The third voter could be made to count only signed and dated signs of life, which it can pass on. But that times out an honest seat that is deaf or has no clock yet, a wrong answer with no liar at all.

## A second reading
A review finds a fix that this overlooks. The two races look alike only because the third voter believes unsigned reports. Let it demand a signed and dated sign of life only of a suspended seat that all other racers miss, and add the refusal.
That would time out only a seat that is deaf and reaches one racer, which is not timely. **This is the fix left to try.** It changes the protocol's rules, and was not built.

## Tests
The W46 rows of `crates/lab/tests/bugs/table.rs`. The model's `out_at_the_finish` draws the liars and who races, for 3 to 12 seats, with mutants for a quorum, a majority and `m` marks.
`back_to_leave` has a whole minority call a quitter heard, with a mutant that vouches for none.
A seat that is dead has the row `a-death-and-a-liar-among-four`.

## Cost
[Version 6](../version-6.md). Among five, three seats can time out a suspended one, where it took four. Among eight, four can while at most six race, where it took five. Those are still more than can be faulty, but so many liars could only deny a result before.
A leaver that is far behind loads a snapshot and plays on, even where no liar makes that necessary.
