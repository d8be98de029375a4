# Restarts in turn

## The problem
After a bad patch, eight seats restart one second apart, and each is down for a second. A new process has no vote until a quorum admits it. So each has 2 s from its launch before a fourth seat is without one,
and then nothing can be ruled again ([X3](bugs/X-no-fix.md)). In the order of their seats they had a result in 60 of 60 simulated races on `world`, and in 20 of 20 real ones. In drawn orders they had none in 4 of 48.

## Where the time went
The floor is five crossings: the new process is heard, gets the log, and asks, and the rest prevote and precommit. On `world` a crossing takes about 6 frames. These are frames since the launch, from the votes that the log shows at its debug level.

| | as a rule | in the four races that were lost |
|---|--:|--:|
| prevotes | 10 to 15 | 10 to 15. Some are for the record of the last seat's return, which fell due in the same few frames |
| round 1 begins | | 25 to 30 |
| those have waited D, and may change their minds | | 70 to 75. By then the next seat has asked, and if its number is lower they prevote that |
| round 2, and the others wait D | | 85 to 135 |
| the ruling | about 25 | too late |

So an admission is at its floor unless the vote splits, and it took two splits running to lose a race.

## The argument
A peer waits D before it changes its prevote, because someone may have precommitted the last one without waiting. That takes fewer than `h` good members to have failed to prevote it. But every quorum has `h` good members, and each is in touch.
So if a quorum have prevoted otherwise or are out of touch, nobody has, and there is nothing to wait for. With two seats away, that frees any side of three or fewer. A larger side must still wait, so in round 1 the rest go over to it, if they can accept its ruling.
A split then costs two crossings, and two more if the admission has to follow the record. With one liar the argument needs no time, and rests on the lock, which is as it was.

The timed model passes with both rules. It forks with one seat fewer than a quorum (`lost_by_one_fewer`), if a seat in touch that has not voted counts (`silence_is_against`), and if round 0 frees a later prevote (`lost_in_any_round`).

## The options
Results in 100 simulated races on `world`, each in its own order, drawn by [`draw.py`](data/restarts-in-turn/draw.py) with seed 2. The rules were made on seed 1.

| seconds apart, and down | 1, 1 | 1, 1.5 | 0.7, 1 |
|---|--:|--:|--:|
| the time that an admission has, in seconds | 2 | 1.5 | 1.1 |
| before | 96 | 79 | 57 |
| the seat that stopped first goes first ([patch](data/restarts-in-turn/oldest-first.patch)) | 100 | 100 | 57 |
| that, and going with the most | 100 | 90 | |
| that, and changing at once | 100 | 100 | 80 |
| all three | 100 | 100 | 100 |
| **changing at once, and going with the most** | 100 | 100 | 100 |

The order prevents the second split, and was the first guess. It adds nothing once a split is cheap. Going with the most is worse by itself, since it makes the other side wait. With 2 s down, three seats are always away, and all three rules had 32 results in 48.

Two more were judged by reading. To admit several seats in one ruling gives voters more to differ on, and requests came a second apart anyway. To put off records while voters are short would keep suspensions from the game, and a process that few hear needs that record.
[A vote that outlives its process](will.md) gave two results.

## What demands it
The checker wants a result if, on good lines and with nothing but kills, a quorum had always been running for 1.5 s. It flags all four of those races. `restarts-world-shuffled` is one of them, and had no result on 7 seeds of 18.

## What the test of drawn orders found
In 1 race of 40 a seat lost its first inputs after its return, as one of the 300 above had before any change. It had begun to sign with its clock 6 frames late, and was vouched for. Then its clock stepped forward, and its screen followed a cushion later.
For those 200 ms it took its physics to be behind, and signed nothing. A seat that is signing may now be 16 frames behind, where one that has yet to begin may be 8 (`policy/permits.rs::keeps_up`).

## Real races

| results, five races at a time, with a load of 48 to 93 on 32 cores | |
|---|--:|
| `restarts-metro` | 20 of 20 |
| `restarts-world` | 20 of 20 |
| `restarts-world-shuffled` | 20 of 20 |

The first try ran the first forty all at once, as 320 processes with a load of over 100. It had 10 results of 20 on `metro` and 7 on `world`. No traces were kept, but at one moment a launcher had only 55 of its 80 peers running, where 70 were due,
and the checker owed none of them a result. The last twenty, all at once, had 20.
