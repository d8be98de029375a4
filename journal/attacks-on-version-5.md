# Attacks on version 5

A reader who had written none of it read the changes since `96d1da74`, and aimed drawn scenarios at the rules that it doubted. A race that did not simply finish was run again
with `96d1da74`, and each difference was then run on more seeds. The same seed does not give the two versions the same race, so one difference proves nothing.

No race had a second result, undid a frame or named an honest key. Four things broke. All four are mended, and each reproducer was run again after its mend. The reproducers that are not yet tests are in [data/attacks-on-version-5](data/attacks-on-version-5).

## What broke

| | what | shown by | `96d1da74` | version 5, as read |
|---|---|---|---|---|
| 1 | **Three honest seats lost their result** | `a-duel-that-is-born-stopped` | 10 of 10 finish | none in 10 |
| 2 | **A losing team hid most of its loss** | a test of the league's service | a void had no teams | −0.26 in place of −0.79 |
| 3 | A launch beside a frozen game waited for its own stamp | a test of `SeatLock` | no lock | 3.3 s in place of 0.26 s |
| 4 | Players in a lobby were told nothing for over 15 s | `a-lobby-that-says-nothing` | 0 of 20 | 14 of 20 |

**1. A duel was born beyond its stop.** After a long standstill the roll times the third seat out, but the log can't record that while it may have given up. The other two race on, with unfair
certificates. The stop was counted from the roll's decision, so it was behind them when the record came. It [now counts from the last vote among three](fair-standings.md): 10 of 10 finish.

**2. A cheater was a side of its own,** and last. So its team mates were rated as having beaten it. A team that is behind has a throwaway member equivocate, and one that is ahead just finishes.
With two against two the mate's loss fell from 0.79 to 0.26, and with four against four from 0.56 to 0.29. A cheater is now no rival of its own team, and both losses are whole.

**3. `join` and `league` took the lock twice,** once before they bind and once in `Player`. Beside a frozen holder the first stamps the file and lets go, and the second then watches that fresh stamp for 3 s.
That comes out of the 10 s in which the seat can rejoin. The test makes the same two calls; no real relaunch was timed. A look no longer stamps.

**4. Any beat without a quorum restarted the lobby's wait** for "the players agreed on nothing". A gap of under 1 s is not reported as an absence, so it only put the warning off. Now only one that the game is told of does: 0 of 20.

**Older, and since mended.** In `a-sleeper-that-quits-denies-the-result` two of three sleep for nearly a minute, and the later one quits as it wakes. It stays in touch, but its removal is never recorded, and the other two have no result.
The checker excuses that. It turns on timing: `96d1da74` finishes 32 of 48 and version 5 none, but with a sleep of 60 s they finish 0 and 5 of 10. It is [R80](bugs/R80-a-leaver-that-may-have-given-up.md).

## What W40 costs

[W40](bugs/W40-a-restart-undoes-a-settled-frame.md) came last. 1,009 drawn races had a restart beside cuts, crashes, further restarts and sometimes a liar. None undid a frame. Six had no result where `96d1da74` had one.
Each of those had a liar, in a race of three to six. On 16 seeds:

| race | `96d1da74` | now | |
|---|---|---|---|
| `a-restart-beside-a-last-gasp`, with a short cut too: five seats, one liar, one restart | 16 | 0 | 8 of 8 just before W40. Without the cut, 0 of 48 over eight times of the kill |
| `two-restarts-in-turn-beside-a-black-hole`: four seats | 16 | 0 | 8 of 8 just before W40. **The checker says that a result was owed,** so the search can fail on it |
| Four seats, a last gasp and a cut of 9 s | 14 | 4 | 7 of 8 just before W40. Not traced |
| Five seats, and a crash 0.8 s after the restart | 16 | 2 | 5 of 8 just before W40. Not traced |
| Three seats, and a crash as the new process is admitted | 15 | 0 | 0 of 8 just before W40 too. Not traced |
| Six seats, and two more restarts | 15 | 15 | |

The first two were traced, and are the cost that W40 names. Among three, four or five a quorum is all of the others. So one liar is enough: it votes for the admission, and then reports a word that the new process can't match.

One more has no liar. In `a-restart-loses-its-second-link`, `96d1da74` finishes 9 of 16. Version 5 finishes none, also just before W40, and the checker says that a result was owed. It is [R22](bugs/R22-new-process-may-not-halt.md), which has the trace.

In `a-divergent-seat-comes-back-late` a seat whose physics stays wrong was removed in 15 of 16 races just before W40, and in 1 of 16 with it and the changes that came with it. The race ends first: 12 s longer, it is removed in 8 of 8. The checker holds both to be in time.

## What held

| rule | what was drawn | races | against `96d1da74` |
|---|---|---|---|
| The `fair` bit | A minority sets or clears it for some receivers, with outages, long standstills and voids | 158 | Not compared, as it has no such bit. 20 had no result, and the checker objected to 6. Three of those were traced: see below |
| | Three of eight clear it, and one then equivocates at 12.2 s | 6 | Every void had the standings of frame 720 |
| Heard after the finish | Seats that are out, and kills, quits, restarts and glitches around the line | 570 | No result lost. A seat was newly removed in 19. In the 16 that were read it had died or quit while it was out |
| | A liar that is out shows its last vote late or to some, and may then die | 570 | No result lost, and no promise broken. A seat was newly removed in 27: the liar, in all that were read |
| | `search --adversary`, among five with one out at the finish | 600 | Nothing found |
| A duel stops | Honest duels with pauses, cuts, glitches, wrong physics, slow physics and standstills of up to 58 s | 1,077 | No result lost |
| | Races that shrink to two | 1,077 | One result lost, which is the older case above. These draws missed finding 1, which came from reading |
| | A duellist holds its votes back for 12 s | 3 | The race freezes for 9 s at a time, and nobody is charged |
| Late proofs | Forks around the last frame, by twins too, while honest seats restart | 235 | 18 left a proof, and each named only liars |
| One start | Twins split the lobby, and honest seats restart with empty disks | 235 | No second result. One was finding 4 |
| Big repairs | States of 34 to 400 kB, with glitches that repeat and wrong physics, also when suspended and at the finish | 614 | No promise on removals newly broken. Of the 228 with physics that stays wrong, none kept a seat that it had lost before |

After the mends, 172 more were drawn for each of the finish, duels, shrinking races, late proofs and wrong physics. They showed nothing new but that late removal.

Three of the last row lost a result, 12 of 12 each. They had shrunk to a duel with a liar that keeps back its votes, which is what the stop is for.
Every scenario of the reading that shaped these rules has the outcome and the removals that it had, on four seeds each, but for `winner-dies-after-the-finish`, as was meant.

The league was read, and only finding 2 was run. No way was seen for the last keys to move a finisher, for a late proof to move a place, or for a paper of version 3 or 4 to count by the wrong rules.
Since the mend of 2, a proved cheater in a team goes by its own place. So its own rating seems to depend on whether a late proof comes before the result or after it. That was read, and not run.
A claim is bound to the rulings that opened its term, which name one life, so two logs or two lives make no proof against an honest key.

## Where the checker is wrong or blind

Only the first of these was changed.

- **The adversary never drew the `fair` bit.** It does now, and a strike's `kept` and `short`, and a halt's `holds`.
- With such a rule, the checker can say that a record "lacks the last standings that it saw certified". It takes a liar to have called them fair unless an honest seat could have done otherwise.
  The other two that were traced have no result in `96d1da74` either, with no such rule.
- Two glitches that repeat, in one seat and in intervals that follow each other, can break promise 1 at the second glitch's frame: in 2 of 158 races, and one of those in `96d1da74` too.
- With one glitch that repeats and a second fault, 11 of 228 races broke a promise. Ten did so in `96d1da74` too, and the other does on other seeds. They were not traced.
- `search --races 500 --seed 41 --seats 3` fails races 35, 248 and 498. Each fails with `96d1da74` too. In 35 a seat is back within 10 s and is said to have been away for 12.
  In 498 two of three restart or die and there is no result, which the checker says was owed. That is [R22](bugs/R22-new-process-may-not-halt.md): the new process is cut off just as it is admitted, and the third seat dies.
