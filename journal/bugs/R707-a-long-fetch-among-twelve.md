# R707. Among twelve on thin lines, a rejoiner gives up and is removed

**State:** fixed. **Found by:** the table of fixed bugs among twelve.

## How it showed
In the simulator, with a state of 1 MB, the checker said that the restarted seat gave up on a race that stood still, and was removed for it.

## Cause
Twelve overfill uplinks of 236 kbit/s ([R10](R10-full-uplinks-stall.md)), and the race crawls at 8 frames a second. That is just enough for those who race to keep their patience.
The new process heard their reports, but in a minute never got the ruling that starts the race. By reading, that takes several datagrams in a row, and each full queue dropped the last.
So it gave up on a race that its voters rightly saw as moving, and they timed it out. They assume that a peer which is in touch settles what they do.

## What was done
A peer that is out and over 60 frames behind earns patience by the frames that the others report as decided, as they do by settling them (`policy/ending.rs::reported_progress`). It takes more reports than there can be liars.

## What failed
To have a certificate restore the patience of a peer that chases the race by its inputs changed nothing. Without the log it can check no certificate.
To have voters believe a seat that says its patience is nearly spent would let any quitter deny the result, and was not built.

## What is left
A peer that did not know that it was out still gave up. That was [W316](W316-a-strike-that-never-comes.md).
On such lines the new process may still never get in. That is R10. To send a ruling's datagrams in another order each time was not tried.

## Tests
`a_new_process_that_gets_only_reports_stays_while_an_honest_one_says_that_the_race_moves` in `crates/sync/src/node/tests/ending.rs`, and `a-fetch-of-forty-seconds` in `crates/lab/tests/bugs/twelve.rs`.

## Cost
A peer that never catches up stays for as long as the race moves.
