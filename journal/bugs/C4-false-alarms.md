# C4. About a third of the checker's flags were false alarms

**State:** fixed, as far as they are known. **Found by:** the search.

## How it showed

Of 53 searched flags that were traced, 16 were the checker's own.

## Cause and fix

| it flagged | why that was wrong | now |
|---|---|---|
| A liar about states that still races | After another fault its session gets ahead of its pen, and signs true marks | Only a liar with no other fault by then is held to that |
| A divergent seat that is not removed | The roll had removed it, and no quorum was left to record that | A quorum must be there, unless it still races |
| No result after three glitches | A bit flips in the game's next step, which may come after a load | A glitch lasts until the screen moves on after the next load |
| No result in a duel that never started | A leaver that has met nobody may go | It need not stay |
| A seat that stays out | A game that hangs before its first frame has left too | It has |
| A removal within a tenth of a second of the window | The seat came back into a full uplink | It is missed until its first datagram is through |
| A lost input among three, in an outage of one link | The only other way was through a liar | Among three or more, inputs are at risk while all of a seat's links to honest seats are out |
| A seat that was paused at the line, as not removed | It woke with a glitch and ran on past the last frame, which was taken for the race going on | The race goes on only to the result's last frame |
| A lost input on a recorded phone line | The line was taken for a wired one | It is not |
| A death in a long standstill, as "not removed" and "no result" | Nobody can tell it from giving up ([X7](X-no-fix.md)) | Excused, if 40 s of 55 had no timely quorum and no frames, and the silence began then or within 4 s |
| Such a seat, launched again after its window, for staying out | It is too late to come back | It is owed no return |
| "Counted seats" that no ruling has readmitted, while such a seat is missing | The log records decisions in order, and may not record that time-out. So it has none after it, though the roll goes on | No ruling is demanded from the end of that window on. All must still count the same seats |
| A seat that is not removed after 12 s | Its last datagrams were delayed, and still came | Its silence begins when they have |
| Giving up 2 s too soon, by a seat that went deaf for good while the finish waited | The finish waits a window for a member that lacks a link, which may yet bring a proof | That wait gives no new hope either |
| A seat that was paused just after the finish, as not removed | It had voted on the last frame, and only the result was slow | A seat that had so voted before it fell silent is owed no removal |
| Giving up too soon, after half of the seats restarted at the finish | The quorum before that could only wait for a missed seat | That wait, of one window at most, gives no new hope |

Two more mends were tried and taken out again, since the library now does better. A restarted process no longer gives up with the majority (W2), and
the rest now stay for a player who had left and came back (R4).

## Tests

The rows marked `C4` in `crates/lab/tests/bugs/table.rs`, and five tests of `check/tests.rs`.

## Later ones

These are rows of the table too. Each was mended by telling the checker a fact that it lacked:

- A seat whose window is over may be gone from the roll, and so from the quorum that misses another, before the log says so.
- A seat that was timed out was owed no return once its window had run out.
- The replays say who had crossed the line, and such a seat is owed no removal while the result is slow.
- A seat that quits after the last frame is heard on it once its cut has healed (`unheard-and-quits-after-the-finish`).
- A leaver is needed for as long as a deaf seat or a hung game leaves the rest no quorum (`a-leaver-outwaits-a-hung-game`). It must still rank below all who stayed.
- A fork of a stick shows only in the states, since a trace has just the button (`a-fork-of-a-stick`). That counts only in a void race.
- A liar may call any standings unfair (`a-liar-calls-standings-unfair`).
- Outages on all of a seat's links at once are a reason for a longer delay, as they were for a lost input.

| race | it flags | why that is wrong |
|---|---|---|
| `heard-only-by-a-dead-seat` | A time-out of a seat that was "heard throughout" | It was cut off from every living member for 6 s, with a window of 2. Its one link led to a dead seat, which the roll had removed and the log had not |
| `removal-behind-a-slow-log` | A seat that stays out | It was cut off for 3.6 s, with a window of 2, and the roll removed it in frame 271. Liars made each ruling take 1.8 s, so the record came 7 s after it was back. A trace tells only of the record |
| `one-thread-at-133-ms` | A longer delay on a good line | With the waits for each refresh, that line is beyond the allowance. With a thread for the network it is not flagged |
| `both-rivals-silent-at-once` | The same | Both rivals were silent at once, which no seat can tell from a gap in its own line. The README says so of the input delay. In the searched race one was dead, and the other's line failed for a moment |
| `winner-quits-and-the-result-is-slow` | A quitter that is not removed | It won in frame 470, and had signed up to 473 when it quit, so no removal is owed, though only frame 439 was settled then: that is [X12](X-no-fix.md). A leaver is removed 30 frames later, which was after the last. A stall and another seat's window then put the result off for 17 s, and the checker allows 15, since it can't see who has crossed |
| `finish-waits-for-a-seat-that-dies-twice` | Giving up after 51 s | For the 9 s before that the quorum could only wait for a missed seat. The checker counts such a wait only until that seat is first back. It still does, but since [W421](W421-dead-before-the-finish.md) a window runs in that wait, the peer gives up later, and this race passes |

One more was once listed here, and is no false alarm: one liar among five or seven, and a cut, can have both sides settle. It stays flagged, as X5.

## On a starved machine

The gate's 100 drawn races were run at once on 8 cores, at a load of 60 to 200. Two were flagged. Both have physics of 2 ms a frame, and neither is flagged on 12 seeds of the simulator. Nothing was changed for them.

| it flagged | what had happened |
|---|---|
| A player who was told nothing for 20 s | The process was held for 19 of them, and the notice waits behind the frames that its game has yet to step. That clause takes off pauses, but no holds |
| No result beside a timely quorum | The race made 209 frames in 37 s, and two liars withheld everything. The rest then waited for those as for seats that may have given up ([X7](X-no-fix.md)). The checker excuses that only for a seat without a process or a path |

## Tests that failed by chance

A test of the Bevy example demanded that a returning bot hits somebody, and failed in 1 run of 18. It now demands a throw.

The browser test `browsers_only` once flagged a removal after 9.6 s. The tab had fallen silent 1.3 s before the recorded kill, while the test opened a second tab beside it, and was removed
10.9 s after its last input. The second tab is now opened after the kill.

## Cost

None.

One more was listed here, a leaver that stayed on beside a hung game and was flagged as not removed. The checker was right: that was [W20](W20-quit-while-out.md).
So it was about `three-liars-and-a-leaver`, as a second check showed: that is [R3](R3-polite-leave-costs-the-result.md).

## One thread at 133 ms
The checker now allows a lone far seat its longer delay, with a one-thread game's wait for a refresh. So `one-thread-at-133-ms` is no longer flagged, and is a row of the table.
