# L218. The last seat erased a race that it had lost

**State:** fixed, but for dead heats. **Found by:** a tester.

## How it showed
Left alone, it signed that a seat which the roster lacks was let in. No order was then whole, and all went back to 25.00.

## Cause
A seat that is left alone is a quorum, and the league went by what it signed but for a list of known tricks. It could also void the race on itself to pass its win on, remove itself as of an early frame, or decide the dead heat of two others.

## Fix
A log counts only until it leaves fewer than two members (`verdict/alone.rs`), and no certificate counts beside such a log. [The decision](../the-last-seat.md) has the options. Seats that the roster lacks are dropped from any record.

## What failed
At first its result had no say in a dead heat of two others. A tester showed that an honest race then had no winner: `the_last_seats_one_result_decides_a_photo_finish_of_two_who_left`.

## What is left
The last seat's result decides dead heats, and a second result that differs un-rates such a pair of others. `the_last_seats_second_result_moves_no_photo_finish_of_two_others` in `known_issues.rs` is expected to fail.
No rule mends that: either result must count if it is the only one, so to keep the first would go by their order. Races of protocols 3 and 4 keep their rules.

## Tests
`neither_the_order_of_papers_nor_what_one_seat_makes_up_moves_another` in `crates/league/tests/service/verdicts.rs`: 16 of its 40 seeds failed before. Also `the_last_two_erase_no_race_by_letting_a_stranger_in`.

## Cost
A dead heat in such a race is not rated until its result comes.

## Why a removal's record can't order them
A review proposed that, since a larger quorum signs it. But that quorum does not know the order. A game gives `ranking` and its draws only at the end, and until then promises only the frame of each crossing.
`standings` may be empty, has no draws, and need not agree with the ranking: a penalty can part two who crossed together. So two races can be the same up to the record, and differ in that pair's true order.
A record that fixed it would sign a wrong result for an honest race, to spare one that has a cheater an unrated pair. It takes a new promise from each game, its final order at the line. That was not built.

## A second reading
A review finds that this holds for today's `Game`. It reaches only two removed seats that crossed in one frame.
