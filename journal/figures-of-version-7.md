# The figures of version 7

All are of `b0de102f`, on an otherwise idle virtual machine with 32 AMD EPYC cores. Nothing was tuned to seed 8206801. The tables are in [figures.md](../docs/figures.md) and [versus.md](../docs/versus.md).

## The population, beside its goals

| 800 races of 60 s | goal, on seed 1 | seed 1 | seed 8206801 |
|---|--:|--:|--:|
| everyone's stall at p99, % | 2.8 | 2.93 | 2.73 |
| wired players' stall: mean; p99 | 0.08; 0.5 | 0.16; 0.98 | 0.16; 1.00 |
| wired players frozen for over 250 ms, % | 0.3 | 1.13 | 0.47 |
| wired players' lag; at a chosen delay | 6.9; 5.2 | 6.92; 5.90 | 6.88; 5.80 |
