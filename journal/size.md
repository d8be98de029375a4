# What the core's lines are spent on

## The problem

The core was to be no larger with version 5 than the 20,500 lines of `96d1da74`. **It has 26,100, so that is missed by over a quarter.**

The count is of every line under `crates/sync/src` and `crates/protocol/src`, but for tests, fixtures and the readers of old versions. It gives 20,715 for `96d1da74`, a little over the review's round figure.

```sh
git grep -c '' -- crates/{sync,protocol}/src | grep -vE '/(tests|fixture|old)(\.rs|/)' | awk -F: '{ n += $2 } END { print n }'
```

| | `96d1da74` | `88e570a8` | more |
|---|--:|--:|--:|
| code | 15,530 | 19,454 | 3,924 |
| comments | 2,933 | 3,852 | 919 |
| blank | 2,252 | 2,825 | 573 |

250 of the new lines are policy that [left the specification](specification.md).

## What was tried

| search | what it found | lines gone |
|---|---|--:|
| Names that are defined and never used, in the whole repository | `Conditions::interval_in`, left from a rule that was replaced | 5 |
| Marking all 1,441 public functions and constants as deprecated, and listing those that a check of the workspace never warns of. Unlike the first, that tells two methods of one name apart | 12. Seven are the public interface, and five are ways in for tests | 0 |
| Six lines or more that stand twice | Nothing worth a function. The longest are the two crates' lists of exports, and errors of three kinds of file, which are public types | 0 |
| Three lines or more | Lists of arguments, runs of constants, and one line that a link's key shares with a note's | 0 |
| [Switching off rules of policy](deleted-rules.md), before this | Ten rules and a level of redundancy went. Six were kept, since races were worse without them | already counted |

So replaced designs have left next to nothing behind: CI denies the compiler's warning of dead code. [An earlier reading](structure.md#a-second-reading-for-things-to-delete) of every line found 100 in 14,000. That was not done again.

## Where they are

Whole files are counted, so the borders are rough.

| part | `96d1da74` | `88e570a8` | what came |
|---|--:|--:|---|
| links, packets and relays | 3,933 | 4,610 | [encryption](encryption.md), [big states](big-states.md), [full lines](full-lines.md) |
| types, and the node | 3,714 | 4,288 | [twelve seats](twelve.md), a second crate's exports, and the wiring of all else |
| the log, halts and finality | 2,610 | 3,100 | [holders](holders.md), kept frames |
| the clock and the screen | 2,193 | 2,626 | [rare waits](rare-waits.md), [eager frames](eager.md) |
| the finish, and records | 1,942 | 2,406 | [fixed places](fixed-places.md), late proofs |
| streams and forks | 1,701 | 1,906 | |
| deadlines and extra delay | 1,296 | 1,817 | a restart's agreement with the rest, and policy's comments |
| checkpoints and repair | 1,422 | 1,709 | [fair standings](fair-standings.md), [big repairs](big-repairs.md) |
| verdicts and the roll | 981 | 1,278 | [an outvoted juror](drops.md) |
| replays | 747 | 833 | unfinished races |
| finding a desync | 176 | 664 | [fields and kept states](desyncs.md) |
| an unranked finish | | 503 | [all of it](lost-quorum.md) |
| effects, summaries and `Play` | | 391 | [all of it](responsive.md) |

## The choice

It stays at this size. The last four rows could move to another crate, which would take 2,400 lines out of the count and none out of a game. Even that leaves 23,700. The rest would take removing features or mends.
