# X. What has no fix

**State:** open. **Found by:** reviews.

Each has a test in `crates/lab/tests/bugs/known_issues.rs` that is expected to fail. The league's free keys are in [L8](L8-one-key-in-many-races.md).

| | what happens | why no rule does better |
|---|---|---|
| X1 | Two keys of eight, or one of three, and a cut between the honest seats give two results | A result takes a majority. Two majorities of eight share only two seats, and of three only one. Each side can't tell the cut from a crash |
| X2 | Four of seven, or three of five, get no result | Two such majorities share one seat, so one liar and a cut would give two results |
| X3 | Half of the seats restart at once, and there is no result | Four honest seats and a liar finish while three are cut off. The four restart with old disks, and the liar says that it was cut off too. Nobody honest can tell that from four plain restarts, so whatever rescues those gives a second result here. A trial for the duel let a cheat do the same. So did [a vote that outlives its process](../will.md). [Restarts in turn](../restarts-in-turn.md) come to this only if each has under about a second in which to be let in |
| X4 | Far from everyone, the lag is over 6 frames | See [W4](W4-settled-frames-undone.md): with 2 frames of rollback, it is at least a round trip less those |
| X5 | Liars and cut-off seats that are together over half of the members, with two liars or more, or one among three, can undo settled frames | The same: too few honest seats are left to answer. Among five or seven, one liar can also give its word to both sides of a cut, for different inputs. One more word would stop that, but the three honest seats of five must settle by themselves, or two liars could starve one's game. [That was built and measured](../one-more-word.md) |
| X6 | An equivocation doesn't void a race if its two sides meet only after the finish is ruled | With four endorsements out, the liar can add its own and hold a valid finish. A void would be a second result. The finish waits one window, and can't wait for ever. If the two sides meet while some peer lingers, the proof is saved for the league (`fork-at-the-finish-and-a-long-cut`). A witness that crashes [hands on its half](W621-a-crash-loses-half-a-proof.md) |
| X7 | A death in a standstill of about 45 s or more costs the result | To a paused quorum, a seat that died and one that gave up look the same ([W2](W2-ranked-last-for-giving-up.md)). Only never giving up avoids it. A lobby and short stops [no longer add up to that](R600-a-death-after-a-long-wait.md). A restart just after one draws the risk out, a longer window lowers the 45 s, and a polite leaver that nobody is awake to hear counts as dead. So does a seat that is back a window too late, unless that is its first process, which shows that it never gave up (`late-but-alive`, now fixed). The log records decisions in order, so none after that seat's time-out reaches it, or the game (`return-behind-a-lost-seat`). The 42 s, as against 60, are not proved to be the best, and neither is it that a long jump of several clocks must count as a standstill: the peers whose clocks did not jump know better |
| X8 | A seat that was dead for over 10 s, while no quorum was in touch, is let back in | No quorum saw it away. To voters that were paused or cut off, it looks the same as one that died a second before they were back. Where a quorum did see it, it is [mended](../closed-windows.md) |
| X9 | A flood can silence a line | The datagrams fill it before any program sees them |
| X11 | `replay` confirms a strike that a quorum of liars made up | The grounds of a strike are a quorum's complaints and halts, which the same quorum can sign. The struck seat's inputs look the same whether or not they came in time. The test is in `crates/lab/tests/holes.rs` |
| X12 | A player who quits in a freeze near the line keeps its place | In a stall a seat signs on for 60 frames, and its kart crosses the line on those inputs, which were all signed before the quit. A leave can't be dated back before them without signing two cells for one frame. It gains nothing over staying. A tester found it, in 8 of 10 real races. For a player who is out, it is [mended](W26-quit-while-out-in-a-freeze.md) |
