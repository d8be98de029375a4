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

## A long upload

A long upload could still cost its player the race. We swept 400 transfers, in and out, of 1 to 20 s, through queues of 50 to
1,000 ms, at 1 to 20 Mbit/s, on one site, `metro` and `world`. Four ended in the 16 s penalty. There were five causes (`ee3b891`,
`ee92b87`).

- **The seat asked to come back too soon.** Its clock splits a queue evenly, so behind 300 ms its inputs were only just in time. It was
  readmitted, charged and benched, twice. Now a suspended seat signs nothing while its own queue leaves it under a frame to spare
  toward two others. With four others, or three and no frame to spare, one race in 400 still failed.
- **Finding that a queue was not its own made it forget the queue.** The unloaded round trips are now kept, and the uplink keeps
  a separate figure for the part that is not of its making.
- **Behind a full downlink it filled its own uplink.** After two seconds the witness took the delay for the usual, hovered at
  its longest deadline, and signed 51 marks a second: 1,070 kbit/s. It no longer learns ages while its downlink is full.
- **Blame that was still on its way used up the probation**, so that one more blame was a second offence.
- **The first penalty was itself 2 s**, and can begin just after a short transfer has drained. It is now 1.5 s.

| | races | out for over 2 s after the draining, or another seat suspended | latest return |
|---|---|---|---|
| before | 400 | 4 | never |
| all but the last, and only uploads of up to 8 s through 50 to 225 ms | 700 | 2 | 129 frames |
| all five, the same uploads | 700 | 0 | 100 frames |
| all five, the whole sweep on fresh seeds | 900 | 0 | 85 frames |

A transfer also left the estimate of the line at its floor for the rest of the race. Slow recovery can't make a queue of 25 ms, so
after one on a line that had been calm, the line is probed again as at the start.

## Jitter that holds is no queue

With 63 ms of jitter held for 400 ms, most round trips are well above their least most of the time. Every estimate fell to its
floor, every peer sent in every other beat, and steady seats were benched. A queue lengthens all links alike, so now twice the usual
difference between links is taken off (`network/bloat.rs`). That took the scenario from 15% stall to 3%, and from 32 broken races in 32 to
2 in 16. Half or once the difference left 15% and 7%.

We took that to replace the allowance for each link's own jitter, and were wrong. The usual difference takes two seconds to learn, and on
`jitter` one race in 50 lost its doubles in the countdown. Both are kept.

## Floods

Races in which half of the downlinks were flooded seemed never to end. They crawled at 3 frames a second, and every cut and resumption
counted as progress. Now only a certificate or a removal does, so the peers give up after 30 s.

## Left as it is

- With every line at 500 kbit/s behind 600 ms of queue, `world` still stalls 9%, with about one suspension in each race of 20 s.
- A suspended seat can't tell a queue from a route that has become longer for good. If that puts two others out of its reach, it stays
  out until the longer round trip has become the usual, at half a millisecond a second.
