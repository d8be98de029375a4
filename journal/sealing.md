# Dropping a seat: how long to wait, and how many crossings

> This is the first design. A late input is now dropped by verdicts ([verdicts.md](verdicts.md)), and the shortcut and the
> release are gone from seals ([seals.md](seals.md)).

Everyone is frozen from the first missing input until they know where the seat is cut. That is the wait before sealing,
plus the crossings that it takes to agree. The first version froze for 555 ms on `dropout`.

## One crossing or three

**The full round** is seals, prevotes and precommits. Round 0 has no proposer (`agreement.md`), so it is three
crossings, not four. **The shortcut** resumes on the seals alone, when every other racing seat has sealed alike and so
many hold the last input that any quorum must give the same cut. It was model-checked first, and the first two versions
were wrong (`model-check.md`).

`skidline sim scenarios/dropout.toml --races 200`, freeze of the worst seat, waiting 15 refreshes:

| | commit | median | p99 |
|---|---|---|---|
| full round | `3f0ea46` has it; measured with the standby relay added | 541 ms | 558 ms |
| shortcut | `86d1860` | 383 ms | 534 ms |
| shortcut, each seal sent in 7 beats running (300 races) | | 383 ms | 475 ms |

The shortcut needs all 42 seals, so one outage on any link spoiled the tail. A frozen peer now repeats its seal for five
more beats. It costs 160 ms less, and one thing in return: if the others then hear nothing for over 3 s and give the
suspension up, a peer that took the shortcut has settled frames that don't stand. It has dropped out by then anyway,
and rejoins. No checkpoint is signed beyond a cut until the ruling is decided, so no certificate can depend on it.

## How long to wait

`--races 100 --seed 7`, with the shortcut:

| refreshes missed before sealing | `dropout` freeze, median | `wifi` inputs dropped | `wifi` suspensions | `wifi` stall, median |
|---|---|---|---|---|
| 7 (`9636e87`) | 267 ms | 0.26% | 176 | 1.00% |
| 10 | 300 ms | 0.19% | 116 | 1.00% |
| 13 | 350 ms | 0.12% | 75 | 0.98% |
| 20 | 467 ms | 0.04% | 21 | 0.87% |
| 30 (`d04235f`) | 633 ms | 0.01% | 5 | 0.84% |

We chose **14**: about the longest that keeps the p99 freeze under 450 ms.

**The wrong guess** was that sealing sooner would lower Wi-Fi stall, by cutting the long spikes short. It raises it. The
worst seat is the one that spikes, and it sees nothing until its spike ends whatever the others do; being suspended only
added a reload. And a spike that ends while seals are in flight costs everyone a full round. The reload used to wait for
four peers' offers, as a guard against stale snapshots. A peer whose own certified snapshot is current now loads it at
once, and the median is 0.81% at 14.

## Changes to the first design

- **Complaints come before seals.** Reports carry the seats that their sender finds late, and a peer seals only when a
  quorum complains. They cross while the wait runs, so they cost nothing, and a peer with a bad line of its own doesn't
  seal against everyone.
- **A member that is left out is not suspended by the same ruling.** That would cut its stream at a frame that a
  shortcut taker has passed, so the shortcut would not be "the only possible ruling". If it is dead it is lost at the
  next height. If it settled past the cut it goes silent, is suspended, and rejoins. Otherwise no harm was done.
- **A release needs no refusal once patience runs out.** Four sealers, three dead and the lost seat back are five honest
  peers in touch, and must get on with it.
- **If the seat is back before a quorum has sealed, it is released rather than dropped.**

## A lag switch

A stall of three refreshes on one seat's account is an offence, and one is forgiven every 5 s. A fourth outstanding
offence gets it sealed on, for 4 s, then 8, 16…, and it returns on probation. On `scenarios/more/lag-switch.toml` the
others stall 1.3%. A lone player at 133 ms (`loner.toml`) and the Wi-Fi seats never reach it.

## Found by trying each fault on each network

- **A healed partition froze for 1.2 s more.** Both sides sealed on each other in the moment between hearing a datagram
  and getting the backlog. Nobody is lost now until a quorum has been back in touch for 40 beats: 0.3 s.
- **Three seats returning together split the vote**, each voter taking the offer that came first, and everyone froze on
  their promises for 1.35 s. They now take turns, lowest seat first, and the longest freeze is the suspension's.
- **A 1 MiB snapshot took 6 s on `world`**, by when the peer thought itself left behind and fetched a newer one, for
  ever. It now replays whatever it has the inputs for, and is back in 7.3 s.

The commits `29804ed` and `86d1860` build the `skidline` command only with the one-line fix of `f80e72c`.

**A far seat is no nuisance.** With 33 ms of jitter and 5% loss on top of 133 ms, a lone player was suspended four times
a race and lost 12% of all inputs, and three such players 35%. A seat that is *usually* late now has two more frames
(or three: see `fault-search.md`)
before it offends, which is what the others' cushion absorbs: no suspension in 16 races of either. Tying the allowance
to the cushion itself was tried first, and failed because the cushion shrinks while the seat is out.
