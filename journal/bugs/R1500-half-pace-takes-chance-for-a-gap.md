# R1500. At half pace, a steady player in heavy jitter takes a longer delay

**State:** open. **Found by:** `skidline sim`, in 2 of 1,000 races of eight ([half pace](../half-pace.md#half-pace)).

## How it showed
All seats race at half pace on the network of `scenarios/jitter.toml`. One of them, to which nothing has happened, takes an extra delay. Version 6 has no half pace.

## Cause
By reading, `attendance/line.rs` allows for links that are all quiet by chance, but by a number that suits one datagram a frame. Half pace sends half as many.
If that is the cause, fewer links must make it commoner, and they do. These are races of 60 s on seed 1, with a display of 60 Hz.

| seats | at full pace | at half pace |
|--:|--:|--:|
| 3 | 0 of 12 | **4 of 12** |
| 4 | 0 of 12 | 0 of 12 |

## What was done
Nothing. Half pace is off by default, and the cost is lag for that one player. **Left to try:** allow two frames more for chance while the jurors are at half pace.

## Tests
`half_pace_in_heavy_jitter_gives_no_steady_seat_a_longer_delay` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail. Its race is among three and lasts 180 s, and fails on 13 seeds of 20.

## Cost
None.
