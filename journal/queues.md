# Full queues

A 2 s download got a player removed. Every stream came late, so the peer asked for relays and second copies of all of them,
which kept its queue full for good. The network model had no downlink, so we had never seen it.

## The downlink

The receiver measures how far nearly all links are above their least transit. While that is over 35 ms it asks for every other beat
only, and for no extras; afterwards extras come back one in 250 ms. It also stops steering its clock, since a queue in one direction
makes every other clock look late. On `download-1mbit` and `download-2mbit`, removals went from 20 of 20 to none, and the player races
again about 1.1 s after the queue drains. The other half of the cure is in `roll.md`: a seat that is heard is never removed.

## The uplink

The estimate began at 950 kbit/s and took a second to see a queue. On `world` with 500 kbit/s and 600 ms of queue, every line was
half a second deep before frame 0. Races of 20 s, 32 of them:

| | median stall | median freeze | suspensions |
|---|---|---|---|
| the first design (`503df00`) | 8.1% | 716 ms | 91 |
| the roll | 15.1% | 972 ms | 118 |
| fewer changes of mark while lenient | 18.0% | 1,361 ms | 134 |
| and one beat in four when far overdrawn | 16.3% | 1,179 ms | 131 |
| and probing up from 450 kbit/s, and draining a queue of 80 ms (`3dde6ba`) | 10.3% | 310 ms | 42 |
| the same, probing slower and draining at 200 ms | 12.4% | 1,032 ms | 46 |

We first blamed the marks, and then the debt that the bucket forgot. It was the start: a line can't be tried at twice its rate and
be judged a second later. Probing costs `world`, `edge` and `jitter` nothing that we could measure. In the race that we traced, nearly
all the stall that is left falls in its first four seconds.

## Left as it is

A queue that stays for 4 s however little is sent is taken for a longer route. The peer then moves its clock, and may be readmitted
while the queue is still full. In 1 of 80 races with a 12 s upload through a 300 ms queue, it is still out 2 s after that drains.
With a queue of 1 s, one audited scenario misses the 2 s by 7 frames, on every seed. Another, with a 300 ms queue, earns the
16 s penalty in 11 of 20 (`audit.md`, 20 and 22). So the return within 2 s is not yet kept for a long upload.
