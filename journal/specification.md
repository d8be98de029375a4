# Three pages for the specification

## The problem

The specification was one page: 104 kB at `96d1da74`, and 122 kB with version 5. It mixed what every peer must do with this library's rules of thumb, so a reader could not tell which sentences safety rests on.
Someone who wanted only to verify a result had to read all of it. The aim was rules of under 25 kB, in the field's usual words.

## The choice

It is split by who reads it (`3495dde8`). A sentence is *policy* if another choice could cost time but no right answer.

| page | for whom | kB after the split |
|---|---|--:|
| [protocol.md](../docs/protocol.md) | anyone, for five minutes | 5 |
| [wire.md](../docs/wire.md) | a verifier: bytes, and all that follows from them with no clock | 47 |
| [rules.md](../docs/rules.md) | a second implementation: what a peer may sign and believe | 21 |
| [argument.md](../docs/argument.md) | an auditor | 31 |
| 250 lines of comments in `crates/sync` | whoever changes a policy | |

The roll and the verdicts are on the wire's page, though they read like rules. They need no clock, and a replay can't be checked without them. With them the rules would be over 25 kB.
No other split was written.

The wire's page was still hard to enter. It now begins with what to read for each job, and its longest paragraphs are lists and tables. That added 2 kB, and changed no rule.

## What was missed

- **The whole is only a seventh shorter.** Policy moved, and no rule went.
- **The private words stay.** The glossary has 91, where the review counted 89. Many are in the public interface or in saved files, such as *seat*, *life* and *settled*, and the rest are the code's names.
  To rename them only in the pages would give each thing two names, and renaming the code was not tried. A table in [the glossary](../ARCHITECTURE.md#glossary) gives the usual word for the commonest.

## The threat model had fallen behind

It was read against the rules and the constants of `88e570a8`, and its two sets of figures were measured again.

| it said | what is so |
|---|---|
| A struck juror is taken to have had the input | That rule is gone. Every input counts in the frames that a strike keeps |
| With a bare quorum racing, no input can be dropped | Only that of a seat which one more drop would suspend |
| One juror's "had" is enough among five or fewer | Also among more, once poor lines have left a jury of just a quorum |
| A timely quorum gets a result | Only if each of it that restarted hears a quorum, as the argument says |
| Nothing of `Trusting`, `Eager`, late proofs, unranked finishes or parties | Each has a line |
| `split-log3` waits 0.3 s for its result at worst | 2.4 s, on the same seed. The cause was not traced. The other seven rows moved by 0.1 s at most |
| A cheater that signs 6 frames late keeps 95% of its inputs on `metro` and 23% on `world` | 100, 100 and 100%, and 40, 41 and 40%. With a false delay, 40, 50 and 43%. The earlier races were not kept, so the two may not be set up alike |

It went from 28 kB to 26, but only because 3 kB on [short tags](../docs/short-tags.md) became a page. Nearly every sentence left is a limit or its reason.
