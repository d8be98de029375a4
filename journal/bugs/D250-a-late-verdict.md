# D250. One stuck disk delayed the printed result by 10 s

**State:** fixed. **Found by:** a tester.

## How it showed
That guest and its host printed it 10.5 s after the finish.

## Cause
With `--headless` it was printed after the stay for stragglers.

## Fix
It is printed as soon as there is an ending.

## Tests
`a_result_is_printed_while_the_racers_stay_for_a_stuck_disk` in `.ci/strangers`.

## Cost
The count of rollbacks now comes after it.
