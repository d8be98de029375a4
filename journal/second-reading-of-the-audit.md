# A second reading of the audit, the time-out and the cup

On 2027-01-09, by someone who wrote none of the product. The machine had 32 cores and a load of 12 to 310, and these runs shared ten of them.

## The audit under load

`tools/audit/run --races 32` is a step of CI, and had failed on a busy machine. Every run of it:

| runs | the audit had | outcome |
|---|---|---|
| 1, 2, 4, 5, 6 | the first two mends below | passed. They excused 15 lost inputs for the proxy |
| 3 | the same | **failed.** Two proxies stood still for 83 and 99 s in all, once for 9.8 s, while no peer was held for 100 ms |
| 7 | the next two as well | passed |
| 8 | the same | **failed.** All eight peers of one race were held for 56 to 78 ms at once, and one lost an input |
| 9 to 12 | the same, and the last mend from part way | passed |

No limit, seed or workload changed, and each mend was read by someone who did not write it. A machine that stops a proxy for seconds will still fail the step.

| mend | why | how strict it is |
|---|---|---|
| A load may rest on the finish's precommits | The rules allow it | As strict. It caught six planted loads: another hash, another frame, too soon, a signer short, prevotes alone, and a certificate |
| An input that the proxy held up is excused | The line was not good then | Looser only where the proxy stood still for over 33 ms of that input's 133, which was 22 frames of 746 in one race. It doesn't ask whether the input had arrived by then. A planted drop was caught with no hold, and beside five other kinds. The check of verdicts caught it beside any |
| Each proxy has a Unix session of its own | Linux shares the processor among those. Each peer had one, and the proxies shared their caller's | It judges nothing. Beside 12 busy loops on one core, a proxy was held for 2.0 s in all, and without it for 16.0 |
| A latecomer may vote | The rules allow it. It first arose when run 3 made three seats miss the start | Only the roster's life, before its seat's first term, and only on rulings. Another life's vote, a checkpoint vote and a replaced life's vote are caught |
| A seat that is held with all the rest is excused | The old excuse needed it to be later than they were | Only for an input that it signed within a frame of the end of a hold of over 33 ms. A drop planted elsewhere in that race was caught |

## Earlier changes

| change | verdict |
|---|---|
| "Race 2 to 12 seats in the rig…" | Its cap on delay is stricter than the flat 22 at any input delay up to 6, and is P23's. Any fault anywhere allows every seat 16, so the cap of 10 binds only in calm races. Online races don't have their syncs checked, as its page says |
| "Let the audit judge races of up to twelve" | As strict: nothing changes among eight or fewer, and its quorums and lists are the specification's. CI's deck still has only races of eight |
| "Measure the peak once players have receipts to check…" | As strict for the steady state: the span is as long, has the same aims, and now has the checks in it. The second round of races is no longer timed, but its answers are still checked |
| "Split the specification…" | In code it changes comments, and the path of the page whose vectors a test reads. The two texts were not compared sentence by sentence |

## The time-out

The mend for a quitter who wins beside a liar lets fewer than a quorum time a seat out. Its argument holds, but has a price: one cheater more than a minority can now time out an honest seat that is suspended, and then be a quorum of the rest.

**Attacking it found an older fault.** A step of the roll removed leavers first, and then held all of that frame's marks to the quorum of those who were left.
So a minority who all left in one frame could remove a timely seat that was suspended just then: two of five are a quorum of three. A test of the roll showed it among 5, 7, and 9 to 12.
It is mended, and that test is `liars_who_leave_remove_nobody_with_their_last_marks`.

The changes to the checker's leaver, the lobby's quorum, a leaver beside new processes and the disowned state were read, and no fault was found.
With all of those, searches among N = 3, 5, 6, 7, 8 and 11 (seeds 6350N) flagged 2 of 1,410 races: a longer delay (race 285 among three), and a steady seat put out (race 18 among eight). The code before fails both too.
Every promise held in 160 races among 5 to 9 that were aimed at the time-out: a minority of accusers, a seat with one link left, a return after 9.3 s, and a quitter whom liars call heard.

## The cup

No fault was found with honest members. Eighteen parties of 2 to 8 real processes (seeds 6450 to 6466, and 9107, which had failed) had 234 starts, 232 results and one cup each.
A cheater can still do two things. If one call has two results, it can give a restarted member the other. And it can keep a member checking signatures, as fast as a link carries them.
