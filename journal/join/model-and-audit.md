# The model, the fuzzers and the audit in version 7

What was found when the checks of `054b4d11` and of `f667d6cb` were put together, and what was added for the countersignature.

## The model

It is that of `f667d6cb`, which runs the library's own verdicts and strikes. The written-out plots of [C512](../bugs/C512-rare-mutants-hang-on-seeds.md) needed one change, and still break their mutants.
So the two mutants that `f667d6cb` found only among 60,000 seeds run in the quick tests. Git had merged both lists of the window's mutants, one of them for a form of `needed_to_miss` that no longer exists.

### Witnesses beside holders

The mend of [W314](../bugs/W314-two-restarts-undo-frames.md) has an admission wait until others have given their word on the frames that the voter has *decided*. That was enough while a final frame had been decided by over half of the members.
A frame that is final on its holders may have been decided by its one settler alone. The rule merged cleanly, and its race passed.

The model admitted a new process whenever it asked, and excused any frame that only restarted seats had settled. So it could not see this. It now also asks whether the voters' rule would have let that admission through, and if so counts who has the frames.

| the voter goes by | among 3, on holders |
|---|---|
| the frames in which that seat's inputs have counted, as released | breaks within 61 runs: each voter holds some cells of the frame, and neither has decided it |
| those, and the cells that it holds of that seat while it is active | holds, but **stopped two races of the lab for good**: in a standstill nobody can give a word that far. The model's calm has every living seat sign on, so it missed that |
| **the same, but not beyond the end of any racer's stream,** by what anyone reports | holds, among 3 to 12, and the admission always comes once the race is calm |
| the same by the voter's own streams alone | breaks |

One witness in place of `members − quorum` breaks within 226 runs among six. No race had shown that.

- The usual dice never came to an admission that had its witnesses, so `replace` draws its own runs.
- A voter there hears all of the others or none, so no run tests that a racer which is heard only through others must be left out of the ends.
- We guessed that a voter must not count itself until it has decided the frame. With no liar that mutant survived 60,000 runs, since one of its witnesses is a voter too.
- We first claimed the count with one liar as well. Among six it broke: the liar is the witness that votes. A liar can also vote for the next admission, so to count it was worth nothing. The argument now says so.

### The countersignature

`check::finish` steps the library's roll through no-shows, strikes, returns that liars vouch for, and resumptions. Then each honest voter asks the library's `Absentees` in every beat.
A seat that was out is back in time, dead, hung, has quit, has given up, or shows its signature to whom it likes. Liars that vote carry whatever one honest voter accepts, which is more than they can really do.
It runs 3,000 times at each size from 3 to 12. In a duel nobody can be out, and it checks that nobody is awaited after a resumption.

| claim | mutants, all caught |
|---|---|
| `APlaceIsSignedFor` | a hung game signs\*; a quitter signs\*; an earlier frame's signature will do; a kart that coasted over the line has crossed it; a no-show has driven; a return with no input keeps a place; a leave dates from its mark; one that is back for the next frame is in |
| `OnlyTheAbsentForfeit` | no time to answer; a liar names who forfeits, or from when; one that may have given up forfeits; a removed seat is removed again |
| `TheFinishComes` | a finisher is awaited; a return is never driven; a seat that is heard is awaited for ever; the dead get a second window |

A star marks a rule of the node's, which the model copies.

**It found one hole,** within 16 runs. A no-show had no `idle_since`, and was known by never having had a cell counted. So one that came back only to sign `Leaving` was dated from then, and could keep the place of its coasting kart.
The roll now begins a no-show with an `idle_since`, which deleted the special case.

`window.rs` went from 135 lines to 52. It keeps the four mutants of the roll's own time-out. Those of `SIGNED_AHEAD`, of a quitter's last vote and of the last chance to bring a leaver back went with their rules.
`check::finish` leaves out the agreement, a voter whose own game has hung, and a seat that is away twice.

## The audit

It reads the datagrams of version 7, and the saved races of 6 and 7. `--saved` judges folders that were written earlier. Each run checks its reading of version 6 against three races of that release, and one of those fails with the jury of version 7.
Of the two rules for a busy machine it keeps the release's ([C900](../bugs/C900-the-audit-blamed-a-busy-machine-on-the-library.md)), which covers holds of the proxy too.

**Wrong places.** 600 races with faults round the finish were simulated with `054b4d11`. `the_absent_keep_no_place` flags all 67 that were ranked wrongly, and none of the other 533. It goes by the faults, and not by what any peer says.
It then came to ask the roll who is awaited. That form flags the 67 again, and none of a sample of 113 others. With version 7 the same 67 scenarios all remove the seat, and nothing is flagged.
Behind the proxy, `places_are_countersigned` also demands the signature on the wire before the finish is ruled.

Three older checks flagged 229 of those 533, since no deck hangs a game and they had never met one. A hung game now counts as unheard, may end as having left, and is no part of a quorum that stays.
One of the sample is still flagged, rightly: among four, a hung game and a restart at the finish cost the release its result. Version 7 has one there on six seeds of six.

**The flag that was left.** [One race of 34](../promises-after-the-last-mends.md#the-flag) was flagged when six of eight were paused together, and the other two took a longer delay.
The protocol lets one juror of six or more be a liar, so late answers from all but one are put down to the seat's own line. The promise says "unless nearly all others fail at once". The check excused it only if *all* others had some fault, at any time.

| option | |
|---|---|
| a delay takes every juror | one liar could then deny a poor line its delay |
| excuse any race with one steady rival | it would pass six faults that came one after another |
| **excuse it only once all jurors but one of six or more have been in trouble at one moment** | the promise as it is worded |

Each run now has that race, and three spoiled copies that must be flagged: five paused, six paused but not at once, and a delay before the pause.
The gate's deck pauses five at most, so it could not have drawn this flag. That the 3 frames stay for the rest of the race is still a known issue.

## The fuzzers

`party` gets 12,000 inputs in the gate, at about 200 a second.

The forger also makes countersignatures, strikes of the old form, `Needed` and `Need::Game`. The last two were in version 6, and no fuzzer had made them.
