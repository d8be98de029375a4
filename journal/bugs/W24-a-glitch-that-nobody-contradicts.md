# W24. A glitch that nobody contradicts goes into the result

**State:** fixed, but for a liar in a duel with slow physics or on a busy machine, and a fault that lasts. **Found by:** a tester.

## How it showed
One bit flipped in a duellist's state, and its rival left before the next checkpoint. The result verified, and `skidline replay` rejected it, in 2 of 2 real races. The same comes of a glitch at any time after the others have left.
Among three, a liar voted for the wrong state and the sound seat loaded it, in 20 of 20 simulated races.

## Cause
A glitch is found only by comparing states, and the quorum shrinks with the members. The last member's own vote is a certificate. Among three, it takes one liar more.

## Fix
A seat that can be a quorum's only honest signer, as among three or alone, votes for a state or a finish only once that is *borne out* (`policy/diagnosis.rs::is_borne_out`). Either both of the others have the same state, and one of
those is honest, or a [rerun](W15-one-glitch-and-a-liar.md) has come to it again. Its marks go first, and make no certificate. So in a sound race the three learn from those that they agree, and rerun only the last frames, for which no mark stands.

A duellist does the same, with its rival taken for a liar, until one of its reruns has lasted for over 45 beats (`Recovery::is_slow`). In `glitch-and-a-liar-in-a-duel` the glitch was in 20 results of 20, and is now in none.

A tester found a gap: the beats of a hitch count too, and `is_slow` never clears. So with 0.5 ms of physics, one hitch of 0.9 s just after a checkpoint let a later glitch into the result, in 3 of 3 (`one-hitch-ends-the-reruns`).
Now a rerun during which the game is away once or twice for over 250 ms is not timed (`policy/diagnosis.rs::is_hitch`, [R1008](R1008-a-slow-display-passes-for-hitches.md)), and each rerun is timed by itself. To leave out only the beats of the hitch was built first. That failed in 5 of 5 with 1 ms of physics and a hitch of 3 s,
since the game then catches up before the rerun goes on. With 0.5 or 1 ms and hitches of 0.9, 3 and 6 s, the glitch is now repaired in 30 of 30, and was in none. A machine that is slow for a while with no such hitch still ends the reruns for good:
to try again later would stall a duel with slow physics each time.

The fix also caused [R904](R904-a-duel-waits-for-ever.md).

## Tests
The W24 rows of `crates/lab/tests/bugs/table.rs`, and `a_duel_takes_back_its_divergence_once_the_wrong_seat_is_repaired` in `crates/sync/tests/session/obstacles.rs`. `a_liar_in_a_duel_with_slow_physics_gets_no_glitch_into_the_result` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail, as are the other W24 tests there, such as a fault that lasts, and the stall with slow physics among three (54%, where it was 1.4%). `skidline check` passes such races.

## Cost
A player who is left alone simulates each frame twice. So do two of three while the third is away, differs or lies. A certificate among three comes one trip later, or a rerun later, and so does their result.

These are medians of 8 simulated races of three, of 20 s at 40 ms (20 ms for the karts) on 60 Hz displays, before → after.

| physics for a frame | wait for the result, ms | CPU, % of a core | the same if one dies | stall % if one dies |
|---|---|---|---|---|
| the karts' | 152 → 165 | 0.10 → 0.11 | 0.09 → 0.09 | 0.5 → 0.5 |
| 4 ms | 243 → 893 | 22 → 23 | 22 → 32 | 0.5 → 0.4 |
| 7 ms | 248 → 1297 | 38 → 40 | 38 → 57 | 0.7 → **34** |

These are medians of 4 such duels.

| physics for a frame | wait for the result, ms | CPU, % of a core | stall % | a glitch is kept out |
|---|---|---|---|---|
| the karts' | 185 → 202 | 0.07 → 0.07 | 0 → 0 | yes |
| 1 ms | 185 → 512 | 5.5 → 10.8 | 0 → 0 | yes |
| 2 ms | 185 → 185 | 11 → 12 | 0 → 0 | no |
| 4 ms | 185 → 185 | 22 → 24 | 0 → 0 | no |
| 7 ms | 185 → 185 | 38 → 42 | 0 → **7** | no |

From 2 ms there is only the first rerun, which is what stalls the last row.

With 7 ms, one glitch among three now suspends its seat for about 4 s, on a loaded machine with 2 ms too, and for 2 s with 4.9 ms at 30 Hz and a state of 40 kB. With 7 ms a seat that stays divergent is suspended where it was removed, and in 8 of 8 was not removed in the 15 s that were left. All had a result.
`glitch-with-slow-physics-among-three` shows the first, and is expected to fail. The second is fixed (`divergent-with-slow-physics-among-three`). The seat took every repair to be pressing, and played again from its last sound state, ever further behind. One that is out now fetches, and so casts the two wrong votes that remove it.
Beside a liar that never votes, 1 ms of physics is enough to suspend a seat for one glitch: 4 of 4 real races, and none before. A tester found that last, and it is not traced. `a-slow-repair-beside-a-liar-of-three` is expected to fail.

## What stands in the way
[Two of three that race alone with slow physics could take each other's word](../data/left-to-try/a-slow-pair-reruns-nothing.patch), as a duel does. That takes the stall of `slow-physics-among-three` from 53% to 14%, in 8 races each.
It is still over that test's 5%, probably for the first rerun, which shows that the physics is slow. And by the argument a glitch and a liar then make a certificate while the third seat is cut off, which today they can't.
[A race that was written for that](../data/left-to-try/a-slow-pair-with-a-liar.toml) gave no wrong result in 8 runs, and it was not traced why. A stall is the lesser harm, so it is not built.

In a duel the only second witness is a second run, and physics that takes over half of a frame has no time for one. Physics that is wrong twice alike has no witness at all.

## What failed
A tester broke the first form twice. The seat found its glitch and then waited for ever for a certificate, and the row passed because it demanded no result. And the finish went ahead after 1.5 s, with the rerun still going.

Another tester broke the second, in 7 of 20 real races. A duellist voted on the last frame just before its rival's leave was recorded, and that vote was then all that the finish asked for (`glitch-and-a-leave-at-the-finish`).

Among three, a suspended seat that stayed divergent was at first never removed ([W12](W12-divergent-while-suspended.md)): it repaired before its rerun let it vote. To have the repair wait for the vote starved a seat with slow physics of both.
It then repaired at once, and cast the wrong vote later, when the others had the true certificate (`divergent-watcher-of-three`). The text said 2D later and the code D, and neither is safe.
The liar can add its own vote at any time. It then has a valid certificate of a wrong state, with fair standings, to offer a new process or to put in a record for a league. It can also keep its true vote from the sound seat, by filling its places there.
So the seat now votes at once for a fixed *disowned* state, which counts as wrong and makes no certificate, and the wait is gone.
`a_wrong_watcher_among_three_signs_nothing_that_a_liar_can_make_a_certificate_of` made such a certificate before. No whole race has shown it, and the model has no watchers' votes.

A change of timing later failed that row on 1 seed of 20, through an older hole. The seat cast five wrong votes, but was twice let back in, for 44 and 22 frames, and only votes since its last suspension counted.
Its vote on 840 came during the second return, which was too short to have a mark compared. The count now goes on across a return in which the seat raced at no checkpoint (`policy/signing.rs::watching_since`).
Both votes are then still on frames that it only watched, so the guard of W12 against one glitch making both applies as before.

A third tester broke that twice. A vote that was kept back no longer showed the sound seat that the inputs were the same, so that seat feared a fork, fell silent and was suspended: 6 of 6 real races. Among three, a seat's word on those inputs now does as well
(`a-glitch-and-no-votes-among-three`, 20 seeds of 20 before). And a repair that ran on to the finish skipped its pause (`last-player-wrong-across-the-last-checkpoint`, 15 of 20).

The rule was first tried in every duel, however slow its physics. It kept the glitch out in 8 of 8. But a duel has no second witness, so every sound duel simulated every frame twice: 22 → 42% of a core with 4 ms of physics, and with 7 ms a stall of 0 → 59%.
That was undone as the worse bug. What is left with slow physics needs both of two seats to be faulty, and the cheater can neither cause nor choose the glitch.

A state that a repair had replayed was at first signed with no further rerun. A tester got physics that was wrong for 0.3 s across a lone player's checkpoint into the result, in 10 of 10 real races (`last-player-is-wrong-for-a-moment`).
Such a state now gets another rerun, after a pause of 2D (`policy/diagnosis.rs::pause`), for which its vote waits. Physics that is wrong in the same way in two runs can't be seen by that seat at all.
