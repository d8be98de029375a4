# Thin and shared lines

## The problem
Under about 350 kbit/s a seat, a race collapsed. The [estimate of the uplink](queues.md#the-uplink) never fell under 352 kbit/s, and took a queue that then stayed for another program's, and sped up.
One seat put 580 kbit/s on a line of 192. Links within a house hid the queue as well. Told its limit, the same race fitted 170 kbit/s, so the scheduler was sound and only the estimate was wrong.

The wrong assumption was that a queue which outlasts holding back is not ours. That is so only if the line is known to have room for what is still sent.

## The design
- [The narrows](../crates/sync/src/network/narrows.rs) are a second limit beside the old estimate. The countdown takes more than the race, so it is the test: a line that queues 30 ms in the first 2.5 s is drained, and starts again at 176 kbit/s.
  It rises by 1.5% a second. A queue that no draining shortens frees it again. A line that shows no queue then is never held back.
- The pace goes by the queue on the links that leave the house.
- A seat that is alone in being short of room sends its inputs to [two hubs](../crates/sync/src/network/hubs.rs). The rest ask those for them, as they do for any stream that doesn't come, so the wire is the same.
