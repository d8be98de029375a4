# What each interface costs

**The question.** Is any feature much slower through Bevy, C, C# or a command than through Rust? All figures are CPU time of a release build, on three cores of a
machine of 32 whose load was 80 to 140. They are good to perhaps a factor of two. The programs are in [data/interfaces](data/interfaces).

## The libraries

One game that changes a few bytes a frame, with all seats in one process on loopback, for 360 frames. One run each, in microseconds. `bevy` keeps the state in one
resource, and `entities` in components of 64 bytes. `sharp` is C# on Mono, whose first calls include compiling. C and C# read the roster in `verify` too.

| | seats, bytes, frames | determinism check, a frame | join | game's thread, a frame | whole seat, a frame | verify | seconds raced | load |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| rust | 2, 256, 360 | 1 | 1312 | 46 | 389 | 418 | 7.7 | 102.89 |
| bevy | 2, 256, 360 | 21 | 2060 | 152 | 465 | 451 | 7.7 | 118.63 |
| entities | 2, 256, 360 | 38 | 1785 | 226 | 565 | 438 | 7.7 | 121.14 |
| c | 2, 256, 360 | 1 | 1314 | 54 | 387 | 618 | 7.7 | 141.59 |
| sharp | 2, 256, 360 | 64 | 3482 | 103 | 464 | 1126 | 7.6 | 141.99 |
| bevy | 2, 65536, 360 | 349 | 2646 | 194 | 536 | 547 | 7.7 | 106.53 |
| entities | 2, 65536, 360 | 1316 | 2174 | 639 | 983 | 380 | 7.7 | 94.90 |
| rust | 2, 1048576, 360 | 994 | 5964 | 208 | 562 | 485 | 7.7 | 108.60 |
| bevy | 2, 1048576, 360 | 3038 | 5606 | 370 | 674 | 498 | 7.7 | 85.79 |
| entities | 2, 1048576, 360 | 40475 | 11146 | 7144 | 7586 | 410 | 7.7 | 80.58 |
| c | 2, 1048576, 360 | 921 | 5878 | 364 | 793 | 649 | 7.6 | 130.17 |
| sharp | 2, 1048576, 360 | 1289 | 8774 | 533 | 1010 | 1504 | 7.6 | 124.00 |
| rust | 12, 256, 360 | 1 | 2301 | 20 | 549 | 958 | 7.7 | 106.34 |
| bevy | 12, 256, 360 | 22 | 2594 | 86 | 583 | 1049 | 7.7 | 117.53 |
| entities | 12, 256, 360 | 39 | 3555 | 112 | 671 | 1159 | 7.6 | 108.14 |
| c | 12, 256, 360 | 2 | 2903 | 17 | 482 | 1550 | 7.6 | 141.01 |
| sharp | 12, 256, 360 | 69 | 2726 | 38 | 530 | 2019 | 7.6 | 136.13 |
| rust | 12, 1048576, 360 | 1094 | 7306 | 139 | 751 | 809 | 7.6 | 113.42 |
| c | 12, 1048576, 360 | 1794 | 8549 | 324 | 1015 | 1165 | 7.7 | 121.40 |
| sharp | 12, 1048576, 360 | 851 | 8149 | 428 | 987 | 1962 | 7.7 | 117.22 |

**The worst gap is Bevy with many entities, and it is not mended.** It costs about 0.44 µs an entity and frame: 7.1 ms for 16,384, against 0.2 ms for a flat megabyte in Rust.
By the code, each frame copies every component into a `BTreeMap`, and inserts every one into the app's world again. That was not profiled.
C and C# copy two states out at each refresh, which is the likely cause of their 0.15 to 0.3 ms more for a megabyte.

## The commands

Milliseconds in three runs, and peak memory, on the records of one simulated race. `sim` keeps no diverged states, so `desync` only runs the race again here.

| seats | extra bytes | seconds | `verify` | `replay` of one file | of all | `desync` | `check` | `report` | |
|--:|--:|--:|---|---|---|---|---|---|---|
| 2 | 0 | 10 | 5 5 4 (13 MB) | 8 6 6 (13 MB) | 7 7 7 (13 MB) | 6 8 6 (13 MB) | 12 16 14 (13 MB) | 19 18 22 (13 MB) | load 99 |
| 12 | 0 | 10 | 5 5 5 (13 MB) | 22 22 22 (13 MB) | 42 42 43 (13 MB) | 44 42 43 (13 MB) | 64 65 64 (16 MB) | 129 128 123 (16 MB) | load 100 |
| 2 | 0 | 300 | 5 3 3 (13 MB) | 54 68 68 (15 MB) | 82 75 80 (15 MB) | 78 77 77 (15 MB) | 222 219 165 (32 MB) | 325 336 365 (35 MB) | load 103 |
| 12 | 0 | 300 | 5 4 5 (13 MB) | 361 364 414 (39 MB) | 649 707 765 (68 MB) | 794 693 742 (67 MB) | 1778 1454 2268 (144 MB) | 2821 2897 3746 (150 MB) | load 122 |
| 2 | 1048576 | 10 | 6 6 5 (13 MB) | 14 14 11 (13 MB) | 14 16 15 (13 MB) | 11 12 12 (13 MB) | 21 23 23 (14 MB) | 35 38 26 (14 MB) | load 122 |
| 12 | 1048576 | 60 | 5 5 5 (13 MB) | 96 95 96 (16 MB) | 171 152 167 (22 MB) | 152 138 141 (22 MB) | 232 265 337 (40 MB) | 570 489 464 (43 MB) | load 95 |

A party, a league and the page were not timed.
