# Attacks on the cliffs and the grid

A second reader attacked what came after `34e85cc2`: closed windows, the death before the line, the quicker admission, thin lines, half pace, the screen, guests and bots, and the mends of the league and the bindings.
"Before" is the tree of `34e85cc2`. The release itself was not run.

## Found

| | how | outcome |
|---|---|---|
| **One liar of eight had all seven honest seats timed out in one frame, and signed the win alone.** Their links were cut for 13 s, and it said that it heard everyone. Two liars did as much to six in a plain split. Before, nobody was removed. The checker passed both | run | [Mended](closed-windows.md): `a-liar-says-that-it-hears-everyone`, `two-liars-accuse-both-sides-of-a-split` |
| That mend had left `tools/audit` with the old rule | read | Mended |
| **A ranked rejoiner who had hidden could open a feed**, if it was launched without the option: in C, in Godot and in `join` | read | Mended, by `Race::is_hidden`. That also showed that `join` gave such an address away over iroh |
| A remembered thin uplink had a wired seat take a delay, and beside three liars stalled everyone 13 to 14%, for 0 to 1%. One rival in a duel could plant that memory | run; the planting read | The memory is gone |
| The last survivor can put the bots ahead of a removed winner, or leave them out | read | A known issue, with a test |
| An upload of 0.8 s in the countdown, beside three liars, stalls everyone 12%. Before, it was 0.8%. With no liars it is under 0.2% | run, 8 seeds | Open, in [thin lines](thin-lines.md#left-as-it-is) |
| A rival that plays deaf draws on the same allowance of copies as an honest link that is failing over | read | Open, with no test |

The wrong assumption of the first was that a voter *in touch* with a quorum can't be the one that is away. In touch takes one peer's word. That did no harm while the count began anew with the first datagram.

Liars who are a quorum with one side of a cut can still have the other side timed out, as one liar of three can. They could strike it too.

## A far seat that gives back its delay

`a-far-seat-gives-up-its-delay` still lost an input on 1 seed of 60. Its jurors were all 5 frames away, at times 6. With one frame of delay left their deadline was 5, since a spare frame must not be gained by declaring a delay. So its first cell without that frame had none to spare.

| tried | fail, of 60 |
|---|--:|
| as it was | 1 |
| giving nothing back while another seat is being dropped. The guess was that those marks had filled its line | 3 |
| **a deadline of up to 6 for 2 s after a seat's delay has fallen** | 0 |

One that takes a delay back could already pass for one on a long link, and the model's claim holds on 20,000 runs. Zero of 60 beside 1 and 3 is weak evidence. The trace shows that the lost input was the first with no delay. The deadline of 5 is worked out from the code.
A seat that only ever had one frame of delay has no earlier fall, and is as it was.

## Run, with nothing found

| | races |
|---|--:|
| Random standstills of 10 to 16 s among 2 to 12: splits, stars, one-way cuts, liars, restarts, hung games. Against before, five differ, each by seats that were away from a quorum for over their window | 150 |
| Honest hubs among 4, 8 and 12, also thin or hitching, and restarts behind one relay | 11 |
| `search --wide` and `--endings`, at half pace. 51 of them ran again once thin lines were in | 130 |
| The same, with every uplink at 220 kbit/s | 44 |
| At adaptive pace, woken 20 ms late | 30 |
| `search --adversary --wide --liars 2` | 200 |

## Only read, with nothing found

- Juries and jurors' promises, which are not in the tree. They were never run beside half pace or thin lines.
- The quicker admission, and the screen's changes.
- The order's encoding, its bound in the start, and how `verify`, `replay` and the audit read it. The seed of a call.
- The league's archived names, spool, bundles and untold seats. The matcher, and a hidden player's next endpoint.
- C's states, checks, feeds and spectators. Of C# and Godot, only the callbacks and the race's node.

## The tests that were changed

| | as strict? |
|---|---|
| `0e0d455e`, the seat lock | Yes. It no longer races the holder's thread, and now also demands that only a beat tells the game |
| `back_in_vain`, in the checker | An excuse, but only for drops within such a return. `check/tests/returns.rs` now fails if it is absent, or wider in any of three ways |
| `had_driven_in` and `went`, in the checker | Wider. The first spares only a seat that drove over the line, whose place no removal changes. The second begins a window when the seat went. The first turned out to spare nothing more, and is deleted. `check/tests/windows.rs` has the second, and what is left of the first |
| `KeepsNone`, loosened twice after it failed on more seeds | It spares the same kind of seat, and still catches the race that it was written for |
| `resigned-and-recovered`, and the roll's test of `expired` | They demand the opposite now, since the rule has changed. The old demands stand for a seat that is in time, and for version 6 |
| The two tests of an admission's witnesses, and the cushion's cap | They follow the new rules |
| `84dc6a60` | Yes. A test that is expected to fail looks on more seeds |
| `d996cd45` | Stricter |
| The relay's login, in `2a816b67` | **No:** a constant would have passed. A new test has it differ by address and by secret |
| A relay's channels, counted both ways | Yes. It still kills a relay that carries the race |
| The fuzzer's liar that stays heard | Yes. It would otherwise be timed out before its lie shows |
| The league's restored checks, and the load's audit | Yes, or stricter. One new test tried up to 20 times, and is now a unit test |
| The upload in the countdown | New, and not as strict as its name: it allows a loss within a second of the upload, which 2 of 8 races have |
