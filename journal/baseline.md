# The baseline, and the gain since

The baseline is commit `893797c`: the first that raced from start to result as real processes, with one signed window of
inputs in every frame. "Now" is `662a19c`, built with one code generation unit. Timings are from an otherwise idle virtual
machine with 32 AMD EPYC cores.

## Smoothness and upload

`skidline sim scenarios/NAME.toml --races 40`: the median race, and in brackets the worst. Every promise held in both.

| | stall %, baseline | now | freeze ms, baseline | now | upload kbit/s, baseline | now |
|---|---|---|---|---|---|---|
| metro | 0 (0) | 0 (0) | 17 (17) | 17 (17) | 512 | 386 |
| world | 3.10 (3.85) | 0.31 (0.53) | 151 (174) | 83 (155) | 516 | 623 |
| jitter | 0.42 (0.67) | 0.03 (0.08) | 51 (68) | 34 (57) | 535 | 739 |
| edge | 7.97 (8.84) | 0.25 (0.42) | 67 (71) | 37 (50) | 517 | 725 |
| wifi | 0.86 (2.57) | 0.90 (2.21) | 241 (559) | 253 (560) | 514 | 389 |
| dropout | 4.08 (4.98) | 1.18 (1.51) | 554 (573) | 366 (401) | 533 | 644 |
| beyond | 15.2 (16.3) | 1.15 (2.21) | 83 (100) | 52 (67) | 521 | 594 |

On `beyond` the stall figure stands in neither, because median lag is over 6.5. `wifi` gained nothing in stall. Upload rose
wherever links lack margin, as that is what the lower stall is paid with. A rejoin in `dropout` took 1,409 ms, and takes 973.

## CPU

Twenty metro races of 20 s as processes, the two commits in turn. These are all the runs.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| baseline, % of a core for each peer | 3.27 | 3.36 | 3.40 |
| now | 1.29 | 1.32 | 1.41 |
| a bare UDP peer beside it | 0.48 | 0.50 | 0.52 |
| baseline, most kB resident | 8,952 | 8,964 | 8,836 |
| now | 7,376 | 7,376 | 7,356 |

That is 2.5 times less CPU, and 2.7 times the floor where it was 6.8. Nearly all of it is from [hash chains](signatures.md).

## Races for each core

By CPU alone a core held 3.7 metro races, and holds 9.5. Within a p99 stall of 0.1%, the machine then [held 200](density.md),
which is 6.3 a core. The baseline missed that at 70 (0.40%) and stalled 6.1% at 100. The host took about 6% of the CPU away
during those two runs, so they may be a little hard on it.

## Timed again at `e93ef1d`

Fifty metro races of 60 s as processes, timed alternately on a quiet machine. Its host took CPU away in the second and third pairs.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| baseline, % of a core for each peer | 3.56 | 3.97 | 3.93 |
| now | 1.27 | 1.44 | 1.40 |
| a bare UDP peer beside it | 0.48 | 0.56 | 0.54 |
