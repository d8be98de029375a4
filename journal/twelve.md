# Twelve seats, and room for sixteen on the wire

## The problem

A studio wanted twelve karts. A copy with 11 lines changed raced them, but several places assumed eight and still compiled. And whatever the wire gains must not be paid for by every race of eight.

## What assumed eight

| where | now |
|---|---|
| `Seats(u8)` | A `u16`, with an assertion that it has a bit for each of `WIRE_SEATS` |
| A packed seat, 3 bits | `SEAT_BITS`. It fits in the padding of a `Same` |
| A packed set, 8 bits | 8 bits, and one more that says whether the other 8 follow |
| The short header: 3 bits of seat and 20 of stamp | 4 and 19, which reach 16 s either way. It is used for half a second at most |
| `Deadlines(Bytes<4>)` | 8 bytes, and when packed one bit for the upper half |
| `PerSeat`, 8 values with no count | A list of 8 or more. So nothing signed depends on `MAX_SEATS`: the pinned wire is the same at 8 and at 12 |
| A report's 8 numbers, and its usual `heard` of all eight | It has as many as the race, so small races gain |
| Any part fits one datagram | At 16 a proof can have about 1,900 bytes. A part may have 2,048, in four fragments |
| The 512 bytes in which the roll's digest is taken | By `MAX_SEATS`. A liar's twelve full marks would have made honest peers panic |
| Gossip's turns, modulo 8 | Modulo the race's seats |
| The checker's table of quorums | Its type has the length |
| A load forgot old inputs if any of eight streams fell short | A seat that the race lacks always did. Only streams that exist count |

Not built: a fixed 16 of everything, which adds 8 numbers to each report, about 3 bytes on a datagram of some 70. And a coder that is told the size of the race, which would
make every reader of a datagram need the roster.

## What eight seats pay

`skidline sim scenarios/NAME.toml --races 9 --seed 1`, upload in kbit/s as median / worst, with only the wire changed:

| | before | after | median |
|---|---|---|---|
| metro | 301.2 / 304.1 | 301.8 / 303.5 | +0.2% |
| world | 447.3 / 458.8 | 448.9 / 466.0 | +0.4% |
| jitter | 520.5 / 525.2 | 521.5 / 538.0 | +0.2% |

Median stall was 0, 0.42 and 0.69% before, and 0, 0.45 and 0.61% after.

With `MAX_SEATS` at 8 and at 12, 24 searched races left the same bytes in every file.

**CPU** is in millions of instructions under callgrind, for one race of 10 s on `world` with eight seats, built as `release`, which has no link-time optimisation.

| | |
|---|---|
| before | 4,664 |
| the wider wire alone | 5,573. Of that, 217 clear a packet's longer buffer, which callgrind counts by the byte |
| twelve seats, with the encryption and new rules that came meanwhile | 6,072 |
| and `#[inline]` on the small methods of `Seat` and `Seats` | 5,658 |

A `min` in place of a `%` in `Seat::index` had stopped the compiler from inlining it across crates. On a loaded machine, four races of 30 s took 1.50, 1.53, 1.56 and 1.61 s of CPU before, and 1.47, 1.60, 1.61 and 1.92 s
at the end. It was not measured under `dist`.

**Memory was the wrong guess.** Four more bytes of deadlines took four calm sessions from under their limit of 1,088 KiB to 1,104, since each keeps three seconds of rolls, and twelve places in
each would have added 400 more. A roll now has places only for the seats of its race, and a mark's terms take a byte each and not two. With room for twelve it is 1,005 KiB.
The flood of every kind of part then grew by 70 KiB in its second half, where 67.5 are allowed. Each message that is passed on keeps a `Resend` for every seat, and a quarter of that was padding.

## Twelve

Six races of 60 s each, medians. The four more seats are spread over the same regions. CPU is what the simulator charges for signatures.

| | seats | stall | lag, frames | upload, kbit/s | with a stick of 16 bits: stall | lag | upload | CPU |
|---|---|---|---|---|---|---|---|---|
| metro | 8 | 0% | 6.43 | 301 | 0% | 6.43 | 462 | 2.4% |
| metro | 12 | 0% | 6.43 | 492 | 0% | 6.43 | 741 | 3.6% |
| world | 8 | 0.47% | 11.20 | 446 | 0.47% | 11.35 | 678 | 2.4% |
| world | 12 | 0.36% | 11.14 | 687 | 0.53% | 11.27 | 808 | 3.5% |

The worst of the six on `world` with a stick stalled 0.67% and sent 809 kbit/s. There the scheduler leaves out copies to stay within the line, so twelve with sticks need the whole megabit.

The quorum's formula needed no change: 6 of 9 or 10, and 7 of 11 or 12. Any two share two seats, and each has two more than the liars can be. Nine and eleven are like five and seven: a minority can deny the result.

The first 60 races of `search --seats 12 --seed 1` were run once each, and 59 kept every promise. In [the other](../scenarios/holes/twelve-on-thin-lines.toml), two seats have uplinks of 536 and 569 kbit/s behind queues of 600 ms. The race
stalls 21%, and three steady seats take a longer delay, which the checker flags. It ends with one result. With those two uplinks raised by 11/7, or with queues of 50 ms, nothing is flagged. **That is not mended:** the search
draws lines for a race of eight, and twelve need about half as much again. A search of 150 was stopped after 13 minutes of CPU, with nothing printed.

The lobby, the page and the league still make races of up to eight. The Python audit and the rig know only eight, and the model checks no larger race than it did.

## The links of empty seats

Each session had room for twelve links. As a link grew, four quiet sessions came to 1,097 KiB, over the 1,088 of `fuzz/tests/memory.rs`. With each link boxed they take 1,032.
