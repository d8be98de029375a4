# C307. `check` flags a race in which one seat has two glitches

**State:** open. **Found by:** a tester.

## How it showed
Under promise 1, in 6 of 6. The state that differs is that seat's own, in its second glitch.

## Cause
It looks like a false alarm of `check/state.rs::spoiled`. That is not traced.

## What was done
No fix was tried.

## Tests
`the_checker_allows_for_a_second_glitch` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
