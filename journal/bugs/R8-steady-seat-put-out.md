# R8. A steady seat lost an input, or was put out

**State:** fixed in part. **Found by:** the search.

## How it showed
Most often just after its return, or among three. Also behind three withholders at the start, and by an old complaint.

## Cause
A seat that had just returned sent sequels to frames that the others had skipped. Two jurors gave the deadline of seven. A seat that was 1.4 s away completed four old complaints. In the countdown, small jumps after another late clock kept a clock from catching up.

## Fix
No sequel goes until both seats have raced for a whole run. Two jurors wait 4 frames longer. A suspended seat with no timely link complains only after 2 s. No short jump interrupts a clock that is catching up.
A tester found that the other fixes had made it worse among five at 60 ms, where what all sent to a returning seat held up their own inputs (9 of 10 real races). A juror that is sending such a backlog now waits 4 frames longer.
That takes it from 58 of 60 simulated races to 8 of 100, and the last release had none. To wait so whenever any backlog is sent left 7.
What ended it is that a backlog may queue for only 0.7 frames on its sender's line, and not 1.1 (`Class::Backlog`). Snapshots keep the 1.1.
The gate for smoothness found that W4's fix had a steady seat benched under heavy jitter, in 1 race of 100. A juror's early word on each input changed its mark in nearly every frame, and each change is a signature,
which a line that is thin, or takes itself for thin, sends late. A jittery stream now gets one frame more. At 460 kbit/s that ends it, and at 420 it is 1 of 6 races, where it was 5, and none in the last release.
It had not ended: after other changes one of that test's 8 seeds failed, and 4 of 96. Jitter hides the thin line from the seat itself, so it took no extra delay while its debt grew. A seat whose links all jitter, and that owes 20 refreshes,
now takes 4 frames: 0 of 96. To do so only on a line that it knows to be thin left 2. To do so for the debt alone let liars impose the delay, which the model check caught.
CI then caught a far seat that lost one input just after its return, on 1 seed of 20 of `returned-seat-cannot-be-read`. That row had passed by its seeds: it failed on 9 of 80 others. The votes on the record of its return
held up its inputs, and after a drop it gets only the time that its link needs. For a second after its return, a busy line now gives it 2 frames more: 0 of 150.

Still open, and not traced: among three with one seat 1.3 s away, which the fixes made worse (7 of 8 seeds, and none before). `accusers-and-a-lag-switch` failed on 1 seed of 3, and since [R24](R24-a-ruling-freezes-the-screens.md)'s fix on 0 of 100. A tester also saw a restarted seat lose an input when another stops half a second after its return, which was [R26](R26-a-watcher-waits-for-the-dead.md). `late-start-among-withholders` and its start, `put-out-at-the-start-among-withholders`, are [mended](../deleted-rules.md). The search also found a restarted seat that loses one input 2 frames after its return, on 1 seed of 20 of that race, with 98 ms between regions and 3% loss. That is too rare for a test.

In `downlink-stays-full` a seat lost 35 inputs over 2 s after a download of 0.25 s. Since release on holders and [W45](W45-back-with-an-early-clock.md)'s quicker round trip it shows on 2 seeds of 20, and its test is expected to fail.
The race's own traffic keeps the queue long, so the seat reaches the limit on signing ahead, and its clock slips by 240 ms. It learns that only from fresh inputs, 0.3 s after it has caught up. To make up the lost frames as soon as the limit lifts is left to try.

The search last found `longer-delay-on-heavy-jitter`: with 75 ms of jitter on every link, a steady seat took an extra delay, on 4 seeds of 8. Four or five such links can all be quiet by chance, so a gap now counts as 2 frames less there: 0 of 20.

In `rejoins-beside-half-snapshots`, which a tester found in 3 of 16 real races, a new process lost inputs just after it was taken back. That is now 0 of 60. Each of the first two steps alone left 3 or 4 of 20, and both left 2.
- It stopped signing when a lump of its backlog put the physics behind again, though the others were already vouching for it. Once it has begun, it may now be a second behind.
- It could learn the others' clocks from the last 64 frames of a backlog. That is now 4.
- It signed 70 ms late. While it caught up, its clock's ceiling undid each jump, and after a jump a clock listens to nobody for 250 ms. One that a bound has moved now listens at once.

A tester saw one more such loss, once, in `tools/audit/run --races 32 --deck standard --seed 61`: three seats with uplinks of 1 Mbit came back from a cut, and one lost 8 inputs. The simulator held in 24 of 24, and it is not traced.

In `the-seat-between-the-rest-dies`, five seats are 130 ms apart and each is 10 ms from a sixth. As that dies, several of them lose an input or two, on 15 seeds of 20, and on none with version 6.
It is 4 of 20 if the death comes 6 s later, and none if the sixth is 40 ms from each. So the likely cause is that their deadlines suited inputs which came by way of it. It is open, and no fix was tried.

## Tests
The R8 rows of `crates/lab/tests/bugs/table.rs`; [races.md](races.md) has their counts before and after. The open ones are in `crates/lab/tests/bugs/known_issues.rs`.

## Cost
A few more bytes for a second after each return. A jittery seat that has cost a quorum 20 refreshes has 4 frames more of input delay until they are forgiven. Under heavy jitter, a frame of lag, which saves a fifth of the upload.
