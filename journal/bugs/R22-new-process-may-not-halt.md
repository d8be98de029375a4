# R22. A new process that never heard a quorum can't help to strike

**State:** open. **Found by:** a tester.

## How it showed
One of eight restarted, with no link to three of the others. Those three crashed just after it was admitted. The five that were left had no result, in 3 of 3 real races. So had three honest players of four, when one restarted while the fourth held back its inputs (`restart-beside-a-liar-of-four`, 10 of 10 simulated races).

## Cause
It is the price of the last fix for [W4](W4-settled-frames-undone.md). A new process halts only once it knows that it is past its last life's word. The three may have settled by that word, and it can't ask them. Among four it needs the reports of all three others, and a liar's need not be true.

## What was tried
Halting after 2 s, as before, undoes settled frames. [R25](R25-restarts-in-turn.md) mends it where everyone is there. A signed word from the three would carry through a relay, which was not tried. It would be a new kind of message,
and helps only if they sign it in the half second between the admission and their crash: after that the race has moved on, which is enough.

Since a new process goes by reports from after its admission, the same happens with no link missing, if those that it needs die within a round trip of that. Just before it, they would have left no quorum to admit it.
Among three it needs both others, so one is enough. The search met that: a seat was paused for good after its vote for the admission, and before its first report with it (`one-of-three-stops-as-another-is-let-in`).

Since [W40](W40-a-restart-undoes-a-settled-frame.md) such a process gives no word either, and racing on doesn't free it. Signed words now do, through a relay.

It can also keep a second restart out (`a-restart-loses-its-second-link`). Among three, the first new process does not hear the second, so it votes to admit that only once it has signed that it saw its seat put out.
That takes a strike, and so the first one's halt. The halt is barred for safety, and the vote so that a replayed request can't put out a live process. A presence that has decided up to its seat's last cell might do as well, which was not tried.

## Tests
R22 in `crates/lab/tests/bugs/known_issues.rs`, which is expected to fail.

## Cost
None.
