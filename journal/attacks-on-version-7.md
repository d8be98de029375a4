# Attacks on version 7

By someone who wrote none of it, by reading and then in the simulator, with version 6 (`054b4d11`) run on the same scenarios.

## A seat that was back in time was last

Cut off for 6 s across the finish, and then 8 s in a hitch: last in 9 races of 9 among 3, 4 and 8, and in none with version 6. That is [R1005](bugs/R1005-back-in-time-with-a-hitch.md) again, whose rows have shorter hitches.
The wait ran from the certificate, on the assumption that the seat could sign from then on. One that is cut off or deaf can't. The checker passed every one of those races.

| option | why not |
|---|---|
| two windows for every seat that is heard | Each hung game would cost 21 s. |
| count only the beats in which the seat is heard | A hung game gives up its seat after 11 s, and is unheard from then. Its wait would begin again. |
| begin when the seat is first heard | A deaf seat is heard. |
| sign if the game has run since the race came to that frame | A seat that was cut off can't tell when that was. |
| **make up an absence once the seat is back, a window at most** | Built. A seat that stays away costs no more, and a liar that is out can add a window. |

The rows `back-in-time-in-a-long-hitch` and `deaf-until-a-long-hitch` each failed on 4 seeds of 4, and pass on 20 of 20. The model has the hitch, and a mutant for each half of the rule.

## Two restarts beside a late input

One seat is cut off for up to 1.5 s, another restarts meanwhile, and one or two more restart 0.6 to 2.5 s apart. If the first to die had yet to sign its verdict on the late input, nobody can decide its last frames.
Its admission [wanted words](bugs/W314-two-restarts-undo-frames.md#beside-holders) on those, and so waited for a strike. The next restart came first. Some such races lost their result on 8 seeds of 8, and on none with version 6.

| 627 drawn races of 3 to 8 seats | no result |
|---|--:|
| version 6 | 39 |
| a witness gives its word | 58 |
| or acknowledges every cell, unchecked | 42 |
| **or acknowledges every cell, by a print that agrees, and knows no naming** | 44 |

The last is built, since it is just what a holder must do. None of the 627 broke a promise with it. The row `a-late-input-and-two-restarts` has the race.
The model's claim had to change: a witness has decided the frame, or holds all its cells if it has no drop. It is now made of every settled frame, and not only the last. With the model's usual reach of two frames for an acknowledgement no mutant of this rule broke anything, so it runs with the real reach too.

That still lost more than version 6. After a cut the admission waited a round trip for the others to acknowledge that seat's cells, and after a naming it waited for the strike. Both waits are gone:

- **What is acknowledged after a naming counts,** since a new process takes that over too.
- **No witness is wanted of a cell that too few hold.** A frame on holders needs half of the members besides the dead for each cell, and the cells of a seat that was cut off have not had them. The wrong guess was that any cell which is signed may have been settled.

The first draws were not kept. These are of [`draw.py`](data/attacks-on-version-7/draw.py), with one race each. The two changes were measured together, and each has a unit test that fails without it.

| races with no result | version 6 | before | now |
|---|--:|--:|--:|
| 630 draws of seed 1 | 55 | 59 | 53 |
| [`two-restarts-beside-a-cut-among-five`](data/attacks-on-version-7) | 0 of 20 | 6 of 6 | 0 of 20, and on a later build **1 of 20** |
| [the same among four](data/attacks-on-version-7) | 0 of 20 | 6 of 6 | **1 of 20** |

In the one that is lost, all have prevoted before the cut ends, and the second seat dies 230 ms after that, before a prevote has been sent to it again. The rest of the losses are restarts that come too close for any version ([X3](bugs/X-no-fix.md)), of which each loses some that the other does not.

### What the race among five shows

It was taken for a matter of haste, and then of a vote that is sent again too late. Both guesses were wrong. It has two causes.

**A deadlock lost 19 races of 20.** The first new process is admitted just as soon as in version 6, and the second seat dies before it has given its word at that height. So the new process can't halt, and there is no strike.
Version 6 then admits the second one too. Here all knew a naming, so no acknowledgement counted, no word could come, and the admission waited for that strike for good. Every seat had a live process.

**The rest is a lost datagram.** In the race that was traced, one voter prevoted 13 frames after the others, though it had its witnesses. By its timing, it had lost the dead seat's last datagram and got that cell by asking a relay, so the stream seemed to flow for longer.
Among five every voter is needed, and the second seat died first ([X3](bugs/X-no-fix.md)). Four links that lose 2% each would give 8%. By reading, version 6 has that cell sooner by a second path, which a link with much margin no longer gets. That saves upload.

| among five, on the first seeds of seed 1 | no result |
|---|--:|
| before | 19 of 20 |
| an acknowledgement counts after a naming, but only once frames have stood for 2 s | 1 of 20, 1 of 60, 9 of 150 |
| the same with the default finality, which is all that version 6 has | 9 of 150 |
| it counts at once | 1 of 20 |
| **and no witness is wanted of a cell that too few hold** | 1 of 20, and of 400 on an earlier build 28 |
| the same with no loss of datagrams | 0 of 20 |
| version 6, with the first death 10 ms sooner and 10 ms later | 0 of 60, and 1 of 60 |

The wait of 2 s would have changed fewest races, but among four it loses 20 of 20. There the seat that is cut off waits for witnesses of its own cells.
To follow a seconded admission while the stream still flows was not built: the others' prevotes come a frame too late for that. To date a relayed cell by when it was signed would do, but changes who is in touch in every race.

With this and [W316](bugs/W316-a-strike-that-never-comes.md), 2 of 100 drawn races have another digest. The table passed on its first run, with 384 rows and 8,326 races, and so did its races among twelve, the gate's four searches and the rows of `smooth` that have a restart.
A second reader ran 2,000 races of restarts in turn, 1,500 of them built for stale reports, and none undid a frame. That is weak evidence: with no wait at all for frames on holders, none of 683 did either. So only the model tests this rule, and it takes fresh reports to be from after the death.

**So the loss of about 6% stays, where version 6 has about 1%, and these two races are no rows.** Their copies with no loss are (`two-restarts-and-a-clean-cut-among-four` and `-five`).

## Two finds in a mend for full lines

- **Liars could force votes through a full line.** Any vote on a frame between checkpoints was taken for one on the last frame, and a liar has eight places for those. Beside five of twelve who `churn`, the victim's upload went from 1,830 to 2,700 kbit/s, and the time out from 15 to 30%. Only the peer's own last frame counts now.
- **A strike took a countersignature back for good.** If the same state was certified again, the seat signed the same bytes, which gossip had already. That was found by reading, and has a unit test. No race has shown it.

## What held

| tried | races | outcome |
|---|--:|---|
| One seat away across the finish, gone, hung, slow or quitting, and mostly a second fault or one of 26 lies. 2 to 12 seats, every finality, no input delay, big states, displays | 1,500 | No seat that was gone kept its place, none that was back in time was removed, and no two results. The checker failed two, as it does with version 6: [R22](bugs/R22-new-process-may-not-halt.md) and [R8](bugs/R8-steady-seat-put-out.md), by their looks. |
| One seat away twice, each time for under 9 s, with thin lines, slow physics and big states | 400 | Nobody was removed. |
| A hung game beside rivals that die, quit, hang, diverge or vote wrongly at the line, 4 to 12 seats | 90 | It is last wherever there is a result, and no result is lost that version 6 has. |
| Lies about holdings and halts, forks, and leaves beside a fault | 873 | No promise broken, and no result lost that version 6 has. |
| Races saved by version 6, with strikes, leavers, no-shows and removals, given to `replay` and `verify` of both | 360 | The same status and output, but for a note on the version. 322 had a result, 117 of those a removal. |

By reading: a countersignature takes one slot a seat, is signed for its race, and counts only with a certified state. A liar can't pick the rules, since the version is in every signature and in the `SETUP`, and a replay holds its conditions to its log.

## Seen, and within the rules

- A game that hangs for 15 s and is back within a window of the finish keeps the place of a kart that coasted over the line. In version 6 it mostly did.
- A player who is back from a cut and quits within 0.2 s, before it has caught up, is last. Version 6 kept its place.
- A seat that quits while out makes the result wait for its window, 10 s where version 6 took 3. Among three, a restart as that ends costs the result ([R3](bugs/R3-polite-leave-costs-the-result.md)): at 1 of 16 moments, and at 3 in version 6.

Nothing was run as real processes. Spectators and unranked finishes were only read.
