# Second datagrams, relays, or both; and which links get them

> A receiver now also counts what it asks for against its own downlink ([queues.md](queues.md)). [upload.md](upload.md) has what was saved since.

With the cushion, `edge` still stalled 7.8%: 2% loss on four links with no frame to spare. `world` stalled 1.4%, about
half from loss on its longest links and half from their 40 ms outages. The uplink is 1,000 kbit/s and we may use 800.

## What was built

`skidline sim scenarios/NAME.toml --races 32` (64 for the last row): median / p99 stall, and upload in kbit/s.

| | commit | world | edge | jitter |
|---|---|---|---|---|
| neither | `22e7532` | 1.45 / 1.93%, 523 | 7.76 / 8.26%, 508 | 0.17 / 0.22%, 518 |
| second datagrams | `3f0ea46` | 0.70 / 1.06%, 558 | 0.25 / 0.39%, 570 | 0.06 / 0.11%, 672 |
| two relays that forward at once | `2d9192d`, with two in `choose_standby` | 0.70 / 0.89%, 820 | 6.55 / 6.97%, 806 | 0.14 / 1.24%, 731 |
| both, two relays forwarding at once | `7f8ec93`, likewise | 0.59 / 0.81%, 823 | 6.56 / 7.19%, 810 | 0.14 / 0.23%, 760 |
| both, one relay forwarding at once | `7f8ec93` | 0.28 / 0.41%, 684 | 4.54 / 5.06%, 772 | 0.11 / 0.20%, 783 |
| both, one relay on its own beat | not kept | 0.31 / 0.50%, 635 | 1.72 / 2.09%, 693 | 0.11 / 0.20%, 737 |
| **the same, with relays last in line** | `29804ed` | 0.33 / 0.59%, 625 | 0.28 / 0.39%, 784 | 0.03 / 0.08%, 769 |

A second datagram cures loss and a relay cures outages, so both are needed. The rest of the table is about the uplink.

## Wrong guesses

- **That more relays are better.** The paper model has no upload cap. On a real line every relayed byte delays the
  inputs behind it, and on `edge` two relays undid all that the second datagrams had gained.
- **That a relay must forward at once.** It gains 0.03 points on `world`, and costs a datagram for each input and a
  wake-up for each arrival. Riding on the relay's next beat costs neither.
- **That relaying could share a budget with votes.** On `jitter` it crowded out checkpoint votes until honest peers were
  *removed* for not voting: 3 to 15 removals in 32 races. A peer's own vote now always goes once, and gossip has a
  reserve of the uplink.

What made it work is a strict order, on the line and in the budget: the far peers' inputs, their second copies, the near
peers' inputs, and relays only from what is left over.

## How a link is judged

By its receiver, which alone knows when inputs are needed, and says so in its reports.

**Second datagrams** (`link/margin.rs`). Each beat's datagram repeats the earlier inputs, so an input is late only if
its own datagram misses the deadline, *and* the next misses it with a frame less to spare, and so on. The receiver
counts, over about four seconds, the share of first datagrams that came with 0, 1, 2… frames to spare, and multiplies
the misses. Above one late frame in 50,000 it asks for doubles. Second copies are not counted, or the cure would hide
the illness and switch itself off. Judging by round trip alone was not built: `jitter` has the shortest round trips of
all and needs doubles on every link.

The same number runs the other way. Below one in ten million the sender leaves the signature and the report out of every
other datagram, which took `metro` from 445 to 383 kbit/s.

**Relays** (`link/routes.rs`). Every report says how much of each stream its sender holds, which is exactly what the
receiver would hold had that peer relayed it. So each peer knows how good every two-hop path is without any probing. A
link whose inputs come less than 65 ms early gets the best one as a standby. If the direct link is usually too late and
the relay is not, the relay is promoted in the budget: on `scenarios/more/detour.toml` that took stall from 4.6% to 0.1%.
Promoting two gave 1.2%.

## A thin uplink

A peer can't be told its line's speed, so it watches for the round trips rising together, and then cuts its budget to
just under what it was sending. On `scenarios/more/thin-uplink.toml` (500 kbit/s, on `world`) that stopped the
redundancy, and the far peers still stalled 3.4%: a change of the button makes seven signed datagrams, which is more
than one beat of that line. Now near peers get every other beat while a thin line is full: 1.0%. Applied to every line,
the same rule took `jitter` from 0.06% to 0.14%, since all its peers look near.

## What liars can make of it

Any peer can ask for everything. One `accuse` liar took `world` from 0.7% to 2.9%, and three `frame_behind` liars took
honest upload to 1,030 kbit/s. A peer now gets two relayed streams a beat at others' cost and 32 kbit/s of old inputs,
and only a frozen peer repeats its votes: 0.5% and 840 kbit/s. Three `accuse` liars still cost 1.5%.

## Jitter looks like a queue

The test for a queue was "every round trip is 6 ms above its least". On `jitter` the least of a minute is that far below
the least of a second by chance alone, so peers cut their own budgets at random and p99 stall was 0.75%. We saw it only
when the comparison with GGRS was rerun. A fifth of each link's own jitter is now taken off first: 0.14%.
