# Leaving: when may a player who quits be let go?

## The problem

A polite leave could cost everyone the result. The checker passed these races, because it counted a quit as a crash. Four races of each as
real processes, `skidline race scenarios/findings/NAME.toml --races 4 --seed 501`:

| | results at `75363f0` | now | from the signal to the leaver's ending |
|---|--:|--:|---|
| `three-killed-one-leaves` | 0 | 4 | 10.9 to 11.1 s |
| `wait-then-leave3` | 0 | 4 | 4.6 to 5.6 s |
| `wait-then-leave1-of-4` | 0 | 4 | 5.3 to 5.4 s |

The wrong assumption was that a removal always helps. Quorums go 5, 5, 4, 4, 3, 2, 2, 1, so the seats that can be missing go 3, 2, 2, 1, 1, 1, 0, 0.
A crashed seat is a member for 10 s more. With three crashed, removing a fourth leaves four of seven, and that is worse than no removal. After the last
frame it was the other way round: the log records no leave there, so that a finisher isn't listed as removed, and yet the process went after 2 s.

## The rule

**A leaver is a full member with an idle player, until the rest can spare it.** It helps to start the race, rejoins, signs, simulates and votes.
There are no cases for the lobby, a suspension or the finish. Two questions are left.

*When is it removed?* The roll decides (`protocol/roll.rs::release_leavers`): once the other seats whose inputs count in this frame are a quorum of
what would remain. Leavers are taken one at a time, so each removal leaves a quorum, however many left at once.

*When does its process go?* When the log has removed it, when it has the result, or when the racing seats that are not leaving are a quorum with
it still a member (`policy/ending.rs::may_go`). The last covers a leaver that is suspended or past the last frame. It counts on no other leaver, so any
number can go by it together. The price is that three who leave at the finish all stay where one would do.

The search then found two leavers that went too soon. One counted three liars that never vote as spare voters, and went while its own removal was still being
voted on, which left four of eight. So it now stays while a ruling is due: its removal, or the finish once no window is open. The other counted a seat that had crashed half a
second before, of which it still had word from others. So it counts only those that it hears itself.

## What lost

These were rejected on paper, each by a race that it loses.

- **The leaver decides when to say `Leaving`.** That needs no change to the roll. But with two of eight crashed, each of three leavers sees that it can
  be spared, and together they leave three of five.
- **Record leaves after the last frame.** That shrinks the quorum into the same trap, and ranks a finisher last in a game with no `finished_at`.
- **Stop the leaver's physics, and let it vote on the others' word.** `Player` could then be dropped at no cost. But its vote is needed exactly when the
  others are no quorum, so a certificate or a result would carry a signer that never saw that state. Promises 4 and 5 forbid it.

These were built, by switching off one part at a time, and `tests/faults/leaving.rs` fails for each.

| without | what fails |
|---|---|
| the half second between saying `Leaving` and being removed | A crashed seat has signed ahead, and looks alive in the leaver's frame. The sweep missed this, so it has a test of its own. |
| counting only seats whose inputs count, in place of all that are heard | A seat is heard for 500 ms after it crashes. "Three killed and a fourth leaves" and the sweep lose their results. |
| counting heard seats after all, from 15 s on | Four leave while three are on slow lines, which vote but don't race. Nobody can be spared, and all four go as crashes at 19 s. |
| ranking a leaver by when it left | Its kart coasts on while it is needed, and beats a player who stayed. |

## The interface

A game's physics need not be `Send`, so a leaver's stay has to run on the game's thread unless the game allows otherwise. The default must be the
polite one, so **dropping a `Player` blocks** until it can go, and only `abandon` is a crash. C's `free` and C#'s `Dispose` follow from that. For games
that can't block there are `leave` with further refreshes, and `close_in_background`. From the leave on `settled` and `notice` are not called, as
the game may have shut down its sound. Bevy's races share one rollback world, so its leaver can't go to the background. The plugin holds back
`AppExit` instead.

## What was measured

- `cargo test -p skidline-lab --test faults many_more_seeds -- --ignored`: 2,100 races of 2 to 8 seats, with as many crashes as a quorum can spare or fewer, and leaves at
  the start, in the race, in a rejoin and at the finish. Every seat that stayed had the result, and no leaver sent anything after 20 s. Two seeds of it
  are an ordinary test.
- The search draws such races as `leaving`, on its own networks and settings. Of 634, 612 had a result. **The other 22 all had a rejoin window of
  18 s or more.** A crashed seat is owed its window and a leaver its 20 s, and both can't be had.
- `host` with seven bots, three of them killed: after one SIGINT it went in 12.2 s, and the four others had a valid result. After a second it went in 0.2 s.

## What is left

- If every living player leaves before the last frame, they all go, and there is no result.
- With no quorum in touch, a leaver can't tell a pause from a crash, and stays its 19 s.
- A leaver that has the result waits for a stuck disk as any peer does, which can take it past 20 s.

## A bare quorum is not enough to go on

A leaver that the log had not removed went after 2 s if the rest were a quorum. The search then found five members, of whom one lied and could be heard only through the leaver (`leaver-just-readmitted-beside-a-liar`).
We first kept a leaver only while its removal was half a second away, and another timing of the same race got past that. It now goes early only if the rest are a quorum with one to spare. Otherwise it stays for its removal, in the background.

A suspended leaver's window also started afresh when a cut healed, because the first datagrams over a link need not carry the report that says "leaving" (`farewell-only-by-relay`). Such a seat is now heard only by its report.

That in turn kept games that had hung from ever being removed, in 11 of 13,400 races (`hung-games-beside-a-bare-quorum`). A peer that is asking for a snapshot can't report that it is leaving, so it still goes on a bare quorum.

## Last claims on a tight line

Four leavers beside three seats on slow lines stayed for 20.1 to 20.2 s, where their test allows 20. The log removed them after 17.4 s, as before. But each then had 31 claims to show twice to each member,
on an uplink that it had slowed to 44 kB a second, and the beats' inputs took nearly all of that: after 1.8 s one member had 21 of its 62.
A seat that the log has removed now sends those claims ahead of its beats while its line is tight. They stay for 19.6 to 19.9 s, so that test still has little room.

## Why a plain drop still blocks

We wanted a drop to return at once with no word from the game. Each way to do that was tried on a duel of 300 frames, leaving in the lobby, at frame 150 and at 285,
three times each ([the program and its runs](data/leaving-by-default)).

| the leaver | holds up its thread | its port is then | its rival has a result |
|---|--:|---|--:|
| is dropped, as today | 0.7 to 1.1 s | free | 9 of 9 |
| moves to another thread | 0.05 to 2.4 ms | in use | 9 of 9 |
| moves, and is then stopped as the end of `main` would stop it | 0.1 to 15 ms | in use | **0 of 9** |
| leaves its node running with no game | under 0.05 ms | in use | 6 of 9: **none at frame 285** |

We had guessed that a node with no game is never enough. It is, except near the finish, where the result needs its physics.
A drop can't know that the process is about to end, or that the game will bind that port again, and the released guide allows both. Nor can it know that a game is `Send`, that C's `user`
outlives the call, or that C#'s game keeps off Unity's API. So it blocks unless the game says otherwise. Bevy knows all of that, and never blocks.
To ask `Send` of every game and wait in `atexit` would serve in Rust, but breaks released programs. It was not built. Nor were these, which fail on paper:

| way | why not |
|---|---|
| Block for a second at most, and then leave the node running alone | It loses the vote just where the stay is long: when a rival is paused near the finish. |
| Park the leaver on the game's own thread, and refresh it from later calls | A game in its menu makes no calls. One that does make them has `leave`. |
| Have a `Party` or a `Member` adopt each player that it makes | A game that quits to its title screen drops the party too, which would then block. |
| Make `release` and `RunsOnAnyThread` compulsory | A game that calls Unity's API in its physics could not race at all. |

**So the demand is missed for the default in Rust, C and C#.** Each needs one line from the game, and without it the vote comes first.
