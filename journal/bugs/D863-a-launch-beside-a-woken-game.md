# D863. Beside a woken game, `join` after a crash is refused, and the seat is out for over 10 s

**State:** open. **Found by:** a tester.

## How it showed
A guest by the link froze, launched again, and the old game woke. When the second crashed, `join` said that the race had started without it. The old game took the seat back instead, after 10 to 14 s in 4 of 5 runs. Nobody was removed.

## Cause
The woken process has the folder and is not frozen, so the launch takes a new key, as a second player of that name would. The old one must make its links anew, and only then listens for its successor for 5 s.

## What was done
No fix was built. To end a woken game at once would free the folder. But in a duel only that process can go on, so a second launch in a short freeze would cost the result.

## Tests
`a_launch_beside_a_woken_guest_is_told_the_truth` in `.ci/strangers` is expected to fail. It shows the false refusal, and not the time.

## Cost
None.
