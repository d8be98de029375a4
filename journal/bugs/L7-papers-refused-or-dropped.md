# L7. A long result was refused, a paper with a receipt was dropped, a bar outlasted its reason, and one life was matched twice

**State:** fixed, but for what free keys can store, which has no fix. **Found by:** a tester.

## How it showed, its cause and its fix

| how it showed | cause | fix |
|---|---|---|
| Three liars lengthened a result to 568 kB, and it got 413. Their own short record stood. | The limit was below what a minority can cause. | It is 2 MB, and 2 kB more for each of `--seconds`. |
| A seat's second record got a receipt and was dropped, though it proved cheating. So was a fourth result. | One record was kept for each seat, by how far it reached. | Every record is kept, up to four for a seat. What is not kept is refused as `enough`. On a player's disk, a proof counts as progress. |
| A liar's short record had a latecomer barred, and the result that it won left the bar. | A record can leave out an admission, so it proves no absence. | Only a result bars a no-show. |
| After an outage of 20 s, one life was in two rosters. | Its ticket had been swept. | A called ticket is kept for an hour, and that life is told to take a new one. |
| A result was answered `finished` after another copy had undone it (by reading). | The answer came from this copy's last look at the race. | Each request looks. |
| A quorum signed a void with one seat in its standings 255 times. The next seat's place overflowed. `odd_input` found it, on a build with checks. | Nothing checks those standings. | Each seat is placed once. |
| SQLite's files, which have addresses, could be read by all. | | A new one is 0600. |

A first start on a full disk left an empty key. That went with D3, and `full_disk_at_first` in `tools/league/cases.py` tests it here.

A long result also got no receipt over a thin uplink. That is [L23](L23-a-long-paper-on-a-thin-uplink.md).

## What has no fix
Free keys can sign a made-up race with a log as long as the limit, and the league keeps it for good. The higher limit makes that four times as much for each race, though
no more for each second, since an address pays by the byte up to its burst. Only accounts can tell such keys from players.

An honest race with three liars gives the same long paper, so it can't be refused. Its log is what makes it verify and what convicts the signers of a second result, so
it can't be cut or dropped once it has a receipt. It is mostly signatures, which don't compress. And short made-up races would fill the disk as well.

## A second reading
A review finds that this holds, and gives no wrong answer. To spool slow bodies to disk would only move the limit of 128 places.

## Tests
In `crates/league/tests/service`: `a_result_counts_though_three_liars_have_had_all_their_lives`, `a_paper_that_is_not_kept_gets_no_receipt`, `each_record_with_a_receipt_counts_in_whichever_order_they_come`,
`a_record_that_leaves_out_a_latecomer_bars_nobody`, `one_life_is_never_in_two_rosters` and `a_seat_that_is_in_a_voids_standings_many_times_has_one_place`.
The stale answer and the files' mode have none.
`free_keys_cannot_have_the_league_keep_a_long_paper_for_good` in `known_issues.rs` is expected to fail, and so is `slow_senders_who_hold_every_place_leave_one_for_a_long_result` in `crates/league/src/http/bodies/tests.rs`.
Those places bound a copy's memory, and a body must be whole before its signature can say whose it is. To sign its hash in a header would mend that for all but free keys. That changes the form of a request, and was not tried.
It would not stop those who did this, for free keys can have seats in races of their own. Until its last byte, such a body is just like an honest one, so any rule that gives one a place gives it to the other.

## Cost
A proxy must let longer bodies through. There are two new refusals, `enough` and `missed`. The no-show of an abandoned race is not barred.
