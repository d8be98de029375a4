# W3. A sound seat was removed as divergent after one equivocation

**State:** fixed, but for [W14](W14-fork-to-a-leaver.md) and [X6](X-no-fix.md). **Found by:** the search, and three reviews.

## How it showed
One liar showed a seat another input, and that seat was cut off from the rest for 4 s. It was removed as divergent, and the race finished. The checker had an excuse for it.

## Cause
A mark's `state` covers the inputs too, so the roll can't tell other inputs from a wrong game. The search for forks runs only over direct links. And the victim threw its half of the proof away when it loaded a snapshot.

## Fix
- A seat whose marks differ from two others', with nothing to show that they had its inputs, signs no cells (`policy/forks.rs::may_be_misled`). So it is suspended, and not convicted.
- It shows the others the claims that a snapshot replaces, and one of those makes the proof.
- No finish is ruled while a member that has not voted on the last frame could yet bring a proof (`may_finish`).

## Tests
The W3 rows of `crates/lab/tests/bugs/table.rs`; [races.md](races.md) has their counts before and after.

## Cost
A death at the line delays the result by the window: 10.2 s, where it was 1.6. Any liar can cause that. Digests are kept for 15 s.

## What failed
Holding back only the second mark: the seat was readmitted, and convicted at the next. Wanting a quorum's votes to clear the doubt: two of five then kept an honest seat out for 80% of a race, so a majority does.
