# What it costs to prove every input

The problem: the [baseline](baseline.md) signed a window of inputs in every frame, so each peer made 60 signatures a second and
checked 420. It took 3.4% of a core, where a bare UDP peer takes 0.5%. Every input has to stay provable to a third party, and
nothing may be settled before its proof is checked.

## Options

- **Windows**, as in the baseline.
- **Windows, checked in a batch.** Claims wait for the tick, which checks the furthest of each seat in one `ed25519-zebra` batch,
  and singly if that fails. [The trial](data/batch-verification.patch) applies to `893797c`, and batches when `BATCH` is set.
- **Hash chains** (`ff8473f`). An input is signed when it changes, with the end of a fresh chain. Each frame in which it holds
  reveals one 16-byte link.

All six cases ran side by side on an idle 32-core machine, three times: three metro races of 14 s each, as processes. None
stalled. Races this short overstate upload by about 50 kbit/s, since the lobby's bytes count too. The chains are those of the
code of the day, which had gained relays and replays since the baseline.

| | % of a core for each peer | upload kbit/s |
|---|---|---|
| **3 presses a second** | | |
| windows | 3.46, 3.65, 3.48 | 575 |
| windows in a batch | 2.80, 3.03, 2.85 | 575 |
| chains | 1.48, 1.57, 1.51 | 439 |
| **30 presses a second: a change in nearly every frame** | | |
| windows | 3.40, 3.63, 3.43 | 586 |
| windows in a batch | 2.74, 2.97, 2.75 | 586 |
| chains | 3.63, 3.87, 3.65 | 632 |

## The choice

Chains. A batch saves 18%, and chains 57% and a quarter of the upload. A batch has only seven signatures, each by another key,
and does nothing for signing. It also lets one bad signature make a peer pay for the batch and then for each member.

In the worst case chains lose: 6% more CPU and 8% more upload than windows, and 32% more CPU than a batch. Each run then carries
an anchor and builds a chain that is never used. That takes all eight players mashing, which fingers can't keep up, but **a game
with an analogue stick lives there**, unless it rounds the stick coarsely. For such a game, batching on top of chains should win
back about the same fifth. It was not built: at 6 changes a second, most ticks have no signature to check, or one.

Ed25519 is still about a quarter of a peer's CPU.
