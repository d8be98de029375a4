# Racing behind a full line

## The problem
Someone at home uploads, and the router queues the race behind that. No packet is lost, yet the player was out for as long as it lasted
(`scenarios/more/household-upload.toml`). And after any outage of some seconds, a player had 8 frames more lag for 20 s.

A queue of 250 ms is 14 frames, and the most that it earned was 8. That left the seat just within what jurors vouch for, and beyond the deadline
that they then gave it, since they took its extra delay off a transit that they had yet to learn. So it was readmitted, dropped 30 times, and put out again.

## The design
[The code](../crates/sync/src/attendance/line.rs) has the rules. They are all policy.

- A standing queue earns its length, up to 16 frames. The seat's clock follows half of it within about a second, and it then gives that half back.
- A juror that sees a stream flow evenly at another transit forgets the old one at once. Learning took up to 78 beats, and 30 drops suspend.
- Beyond what that covers, the seat takes nothing and stays out. To come nearly in time is what costs the others.

To keep the cap of 10, and leave the rest to the clock, was not built. The clock follows after 0.8 s, and across the world the others would stall until then.

Frames out in an upload of 12 s, and the refreshes that the worst other screen missed. Mean / worst of 6 races, or of 12 in the last row.

| 250 ms | one continent: out | others | `world`: out | others |
|---|---|---|---|---|
| before | 693 / 819 | 4.5 / 7 | 638 / 752 | 16 / 20 |
| the three rules above | 29 / 29 | 3 / 3 | 90 / 111 | 13 / 13 |
| and a suspended seat's clock goes by its unloaded round trips | 29 / 29 | 3 / 3 | 71 / 72 | 11 / 13 |

What the others still miss is the onset, which nobody can tell from a crash. The three rules were not measured apart.

## What failed
- **A threshold with no memory.** At 350 ms the seat was in time for long enough to be vouched for, and then gave up. It is now allowed 8 frames more once it has been in time.
- **Judging afresh in each beat whether it is hopeless.** The others skip a suspended seat's stream, so their reports seem to acknowledge it 20 frames late. A seat whose way out was cut took that for a queue,
  and came back with 14 frames of delay. The new check of the lag after a return found it.
- **Learning only a longer transit at once.** After a queue of 450 ms, the deadline stayed long, and the return stalled everyone for 11 refreshes in 1 race of 8.
- **Verdicts on a seat that is ready, as prompt as on a racer.** Every screen on `world` stalls for 3 to 5 refreshes at a return, and this changed nothing. By reading, that frame has no holders and waits for words.
- **[A suspended clock that may jump again at once](data/a-suspended-clock-jumps-again.patch)** took the return after a cut on `world` from 52 frames to 45. It was taken out on a wrong suspicion, and not tried again.

## One outage is no gap
No extra delay covers a gap of half a second, and one says nothing of spikes to come. So it is forgotten, unless it is the second in 20 s.
[Counting it as one gap](data/an-outage-is-one-gap.patch) had left 3 frames on one continent and all 8 across the world, where one gap and a debt are enough.

| a cut of 3 s: mean / worst | frames more lag 2 s after the return | frames from its end to the return |
|---|---|---|
| `metro`, before (6 races) | 7.8 / 8 | 27 / 29 |
| `metro` (12) | 0 / 1 | 27 / 30 |
| `world`, before (6) | 8.7 / 10 | 39 / 41 |
| `world` (12) | 2.1 / 3 | 52 / 61 |

The checker then found up to 10 frames more after a pause of 9.5 s, with no extra delay: the cushion took the waits of catching up for lasting ones. It now ignores a wait of over twice its longest,
and drops what stalls have added when its seat is put out or comes back. The table is from before that.

What is left on `world` is the cushion from the stall at the return, which every screen has. The return there is a fifth of a second later, since the extra delay had made up for a clock that was still late.
After a queue of 600 ms on `world`, the seat still has 4 to 6.5 frames more after 2 s, and its usual lag after 6 s. It has no extra delay, so that is its cushion. It is not traced.

## A line that did not know that it was full
Three faults hid a thin line from its owner ([R10](bugs/R10-full-uplinks-stall.md)).

- A peer that is heard but does not hear reports no queue and no spacing. Three such links of seven hid any queue, and one made the line seem infinitely fast. They are left out now.
- A restarted peer has seen no spacing yet, while the bytes for it were still counted. So the pace had no cap just when a snapshot and a backlog were served.
- A speed is known only from pairs of datagrams, and a quiet race sends none. The estimate then rose to 950 kbit/s on any line, and spectators were given a share of that.
  Three peers now get a tiny second datagram in about one beat of six, while the line is being tried, is thin, or carries over 450 kbit/s.

By itself, the last took the stall beside three liars who ask for everything from 5.3 to 3.2%, on one seed. Greedy spectators on 500 kbit/s were fed 50 to 53 kbit/s and not 47 to 62,
and cost a racer one refresh in 1 race of 16 and not 2. With all three, `relay-behind-a-long-queue` keeps every promise.

A seat that now raced on behind its full line showed another fault. It was the only way out for a naming, which waited 68 frames behind halts that nobody could take without it.
By then the named seat had been readmitted, and was struck. A naming's first sending now goes however full the line is. To have each receiver pass it on at once changed nothing.

## A line that took its own queue for an upload
A queue that outlasts two cuts to the least rate, 352 kbit/s, counts as another program's, and the rate rises again. A line of 300 kbit/s drains so slowly that its own queue passed for one
(`scenarios/findings/two-uplinks-of-300.toml`). The line then overflowed, seemed ever faster by its spacing, and stayed full. The fault is older than the tiny datagrams above,
but they slowed the draining and made it the usual case. Now, once a line has shown a speed under about 415 kbit/s during a queue, that queue is its own until it has gone, and no tiny datagrams go meanwhile.

| median / worst of 28 races, `--seed 77` | stall % | bystanders % | lag | out % |
|---|---|---|---|---|
| before | 8.0 / 33 | 1.5 / 7.2 | 28 / 34 | 4.3 / 92 |
| the queue stays its own | 2.2 / 5.0 | 0.74 / 4.2 | 12 / 17 | 3.6 / 5.5 |
| and no tiny datagrams | 1.6 / 3.8 | 0.73 / 2.5 | 12 / 15 | 1.6 / 5.0 |

To judge the speed afresh at each cut left a seat out for 59% in the worst of 14 races, and only to hold back the tiny datagrams behind a queue, for 60%.
`household-upload` has the same figures as before on 10 and on 1 Mbit/s. What is left is about one suspension a race. In the one race that was traced, the first came from the queue that builds in the countdown.

## The whole population, with the quicker verdicts too

800 races of seed 1, one run each, at a delay of 6 / at the chosen one. The first 200 are the gate's. The two uplinks of 300 kbit/s are race 712, which the gate never saw.

| | inputs lost by each: everyone | on thin lines | stall at p99 on thin lines, % |
|---|---|---|---|
| `b1fb6974` | 8.85 / 9.58 | 6.69 / 11.22 | 8.51 / 6.84 |
| `b7a165b7` | 8.44 / 8.81 | 14.29 / 22.82 | 10.34 / 7.10 |
| `f1379ecf` | 8.14 / 8.16 | 8.59 / 10.52 | 7.40 / 7.10 |
