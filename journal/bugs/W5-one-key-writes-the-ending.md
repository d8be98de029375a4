# W5. One key could sign any ranking once the others had left

**State:** fixed, but for the payload. **Found by:** a tester.

## How it showed
The winner left just after the line, and was removed. The loser, now a quorum of one, signed a result with itself first, and `verify` took it.

## Cause
`verify` took the last quorum's word for the whole ranking, though each removal had been signed by a larger one.

## Fix
The record that removes a seat fixes its place: last, or if it had crossed the line, ahead of all who crossed later. `verify` holds the ranking to that, and says how many keys a result rests on.
A leaver that has just crossed the line stays for the result. A peer votes on no record beyond what it has settled. If its game has hung it only seconds what more have prevoted than can be liars.

The last quorum still orders its own members, writes the payload, and can withhold the result.

## Tests
`the_last_member_cannot_write_an_ending_of_its_own` in `crates/lab/tests/holes.rs`, and `it_says_how_few_keys_the_result_of_a_shrunken_race_rests_on` in `crates/cli/tests/commands/verify.rs`.
`a_peer_whose_game_has_hung_votes_on_its_own_removal_without_settling_it` in `crates/sync/src/node/tests/found.rs`. The W5 rows of `crates/lab/tests/bugs/table.rs`; [races.md](races.md) has their counts before and after.

## Cost
`Record` has a new field. `Game::finished_at` is called at every settled frame, and must never change. If the games of half of the members or more hang for good, there may be no result.

## What failed
Recording the frame at which a seat finished: the last member would give itself an earlier one. The first version let any leaver record what it had not settled, so the winner could be last. The second
let a hung game do so, and a tester had the winner last again, with two games of three hung.
The third let a hung game second anyone, and one liar of three then had the winner last in 6 of 12 real races.

## Why the payload has no fix
A verifier has the roster and the file, and no physics. The true payload and a false one differ only in bytes that the one key signs, and the others had gone before the last frame, which the payload is of.
So any rule that takes an honest last player's payload takes a false one too. The only other rule is to take none, which would lose the times of every duel whose loser quits, and break each game that reads them.

A review proposed to call such a payload unproved until a replay confirms it. That is a label and changes no answer: `verify` says already how many keys a result rests on, and `replay` rejects a false payload.
`the_last_member_cannot_write_a_payload_of_its_own` in `crates/lab/tests/holes.rs` is expected to fail.

## A second reading
A review finds that the argument holds. It reaches any last quorum of liars, and the times of those who left, but no place or rating.
