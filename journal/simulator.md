# The network model and the simulator

**Problem.** `sim` and `race` must put the session through the same network, or a figure from one says nothing
about the other; and 30,000 races of 60 s in 30 minutes on 32 cores leave 1.9 s of CPU for a race.

## Where the network model runs

- *A proxy process on every link* was not built. It would be one more wake-up for each datagram, and a part
  that many races pass through.
- *At each sender* is what we do. The price is that processes must agree without talking, so outages, spikes
  and held jitter are functions of the seed and the time since the launch. Tests check that another sender, and a
  restarted one, see the same spells.

Choices that the format leaves open:

- The uplink really serialises, so a datagram is late by its own length too: 100 bytes and their headers take
  1 ms at 1,000 kbit/s. That matters on `edge`, which has a third of a millisecond to spare.
- A datagram that is later lost or cut has still used the uplink.
- A spike holds datagrams after the uplink, so that they do go on together.
- `cut` and `delay` apply to what is sent while they are on, not to what is already in flight.
- A duplicate has its own draw of jitter and corruption.

## What the simulator charges

A wake-up costs `step_us` for each frame simulated and 50 µs for each public-key operation; `work_us` is that sum.
Datagrams leave after all of the wake-up's key operations and before its physics. Wake-ups are at least 10 µs
apart and otherwise punctual: there is no scheduling delay, and hashing and copying are free. A kill or pause that
falls inside a wake-up takes effect at its end.

## Speed

There is no global queue of datagrams. Each seat has a heap of those in flight, which move into its socket buffer
when someone looks, and their buffers are used again. Traces stay in memory as values, and become JSON only with
`--out`. Around a dummy session that sends 7 datagrams a frame and does nothing else, one `world` race took 69 to
75 ms and checking it 13 ms (3 runs, test profile). The rest of a race's time is the session's own.

With the first real session, which signs every frame, one `metro` race took 2.0 to 2.1 s and checking it 15 ms
(3 runs, release, on a machine busy with other work). That misses the 1.9 s. About two thirds of it is Ed25519, although
each signature is checked once for all eight peers, so the cure is fewer signatures and not a faster simulator.
