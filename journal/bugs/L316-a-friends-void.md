# L316. A friend's void gave an early leader the win

**State:** fixed for the win and the gain, and open for a defeat that is forestalled. **Found by:** a tester.

## How it showed
Whoever led at frame 240 of 3,600 had a win, and a winner's 27.65.

## Cause
A void was rated like a finish, though its cheater chooses the moment.

## Fix
A void whose log has no finisher lowers ratings as they stood, raises none, leaves uncertainties, and gives no win.

Places in a hundred that the friend gains, in `skidline league season --seed 11 --players 2048 --races 150`:

| it has the race voided | `--rule full-voids`, as before | now |
|---|--:|--:|
| when losing | -0.4 | +0.3 |
| when barely ahead | +4.8 | -2.1 |
| at a spin | +3.5 | +2.8 |
| at a spin while it leads | +1.3 | +1.0 |

The +0.3 comes from the fall of those who led: the watched honest player gains 0.7 by that. With the default arguments that row is just over the season's limit of 0.5, so `league season` exits 1.

## What is left
A void just after a spin still spares the friend a defeat that no standings show yet. Its papers are those of a stranger's void, so any rule that cost the friend would cost every honest leader too.

## Tests
`a_friends_void_wins_the_leader_nothing` in `crates/league/tests/service/verdicts.rs`. In `crates/league/src/trials/season/tests.rs`, `a_friends_void_locks_in_no_lead_as_it_would_if_it_counted_in_full`, and `a_friends_void_forestalls_no_defeat`, which is expected to fail.
Three tests and `torture.py` expected gains from a void, and now expect none.

## Cost
An honest leader gains nothing from a race that a stranger voids.
