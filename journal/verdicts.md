# Dropping a late input without stopping

On `wifi` a wired player stalled almost as much as the one who spiked, because an input was either waited for or its whole
seat was suspended by a ruling. A server drops the late input. To do that with none, all must reach the same verdict without
a round of votes.

## The rule

Each seat whose input counted in the last frame is a **juror**. Its mark says, some frames later, whether it had each other
input by its deadline. An input is dropped if *every* juror lacked it. So a juror that has it settles it at once, as before,
and no liar can have a well-connected seat's input dropped. The price is that one juror can veto every drop. The race then
waits for the late seat as it used to, and that seat is charged (`budgets.md`).

The owner is the hard part: it can't settle its own input until a juror has had it. A juror's unsigned report is enough once
all of its marks so far are here. A seat with no juror near enough says that it is **firm**: it settles on trust, is waited for
longer, and is suspended by a drop.

## Deadlines

All of this is policy, in `witness.rs`. Median / p99 stall, in runs of 48 to 200 races:

| | `jitter` | `wifi`, bystanders | `crash`, median freeze |
|---|---|---|---|
| a deadline for each link, in two stages (`e7958e9`) | 11% | | |
| one deadline for all links, marks changed seldom | 0.89% | | |
| and at least the budget plus 3 where a drop can't be free (`59bb443`) | 0.14% | | 36 ms |
| the usual age plus 3, against bursts | | 0.38 / 1.37% | 58 ms |
| the usual age plus 2 | | 0.30 / 1.17% | 41 ms |
| at least 5 frames, and 4 more while this peer's own line is busy (`4ceef1b`) | 0.08 / 0.31% | 0.11 / 0.98% | 35 ms |
| and a seat on jittery links turns firm sooner (`3f73980`) | 0.06 / 0.14% | | |

A drop is free only while deadline and crossing fit the budget of 8 frames. On one continent they just do, so every frame
added to the deadline shows. Where they don't, a short deadline is pure loss: a juror that has said "lacked" must wait for
another's word when the input comes a moment later.

**Bursts.** Votes and snapshots hold up an honest seat's inputs on its own line by up to three frames. With two seats
rejoining, a steady seat lost inputs in 17 of 60 races. Slack for good was the obvious cure, and trebled the bystanders'
stall. But everybody's line is busy at the same moments, so each juror adds the slack only while its own is: 0 of 60.

**Hovering.** A stream that hovers at the deadline flips its verdict in every frame, and each flip is a signature. A seat with a
full uplink did that to the other seven, until *their* lines were full and two of them were suspended. A liar could have
done it on purpose. Saying "lacked" throughout would break the acknowledgements, and "had" would forbid the drop. So each few
crossings put that seat's deadline off by four frames, until being late costs it budget. A suspended seat gets no verdicts.

**Leniency.** When half of the others are late at once, the fault is likely on this side, and the juror gives everyone 30 frames.
That is why two seats spiking together can still stall the rest: each is a juror of the other, and silent.

## Who holds up a drop

A drop waits for the slowest juror. We sorted every stalled refresh of the bystanders in `home` by what it waited for, and nine in
ten waited for a juror whose stream was on time but whose deadline was long. Bystanders' median stall, in 32 to 64 races:

| | `home` | `wifi` | `more/cellular` |
|---|---|---|---|
| before | 0.87% | 0.14% | 0.22% |
| a juror drops its leniency once most others have lacked the input | 0.87% | 0.11 to 0.14% | |
| a stream that has missed a deadline gets 3 frames until it is back | 0.44% | 0.11% | |
| and one poor link gets only the time that it needs | 0.14% | 0.11% | |
| and a juror says "had" at once when most others lack it | 0.135% | 0.11% | |
| a juror that lacks an input asks for a relay in the same datagram | | 0.08% | 0.35% |
| and one gap is not enough to put a deadline off | 0.16% | 0.08% | 0.06% |

We had guessed that leniency was the cost, and it wasn't: the second and fifth rows are not kept. The two Wi-Fi seats had given each
other the deadline of a far network. A deadline of 4 frames again gained nothing. On far networks 12 frames instead of 11 took `world`
from 0.42 to 0.36%, and 14 would put the freeze in `dropout` over 250 ms.

Cheaper drops had a price. A seat that returns only to drop out was hardly charged any more, so it came back for ever. Now each relapse
within 3 s doubles the time for which it must first keep in time. That replaced a formula over its charges.

## What it doesn't give

A cheater alone before a full, calm jury can't choose afterwards whether its input counts. With an accomplice among the
jurors, a lenient juror, a juror being cut, or exactly a quorum racing, it can, for about half a second.
[The threat model](../docs/threat-model.md#seeing-ahead) has the cases.

The aims, and what 30,000 races of the public mix reached on 60 Hz displays, at `b9ec020` (`skidline sim scenarios/*.toml --races 1875
--set game.display_hz=60`, on 16 seeds). Every promise held in all of them. Each figure is the middle one of the 16 runs, as median / p99.
A display counts a freeze in whole refreshes.

| | races | aim | reached |
|---|--:|---|---|
| `wifi`, bystanders | 7,041 | 0 / 0.8% | **0.06** / 0.77% |
| `wifi`, worst seat | | 0.55 / 1.8% | 0.53 / **1.93%**, with 0.16% dropped |
| `home`, bystanders, median | 4,610 | 0.3%, 100 ms | 0.25%, **117 ms** |
| `crash`, p99 freeze and rejoin | 1,139 | 50 and 800 ms | 50 and 736 ms |
| `dropout`, the same | 1,115 | 250 and 1,500 ms | **417** and 1,399 ms; the median freeze is 200 ms |
| `metro` | 6,874 | 0.03 / 0.06% | 0 / 0.03% |
| `jitter` | 2,413 | 0.1 / 0.2% | 0.06 / 0.17% |
| `world` | 5,704 | 0.4 / 0.8% | 0.28 / 0.56% |
| `edge` | 872 | 0.4 / 0.8% | 0.11 / 0.25% |
| `beyond` | 232 | | 0.44 / 1.49% |

The shortcut is gone. A crash on one continent freezes the others for 35 ms at the median; the shortcut took about 300.
