# W268. A restarted game was told that it had signed input 0 for old frames

**State:** fixed. **Found by:** a tester.

## How it showed
`Event::Signed` came with input 0 for frames in which the last life's input counts.

## Cause
A new term is filled from the last certificate on, in case a strike goes back there. The game was told of every such cell.

## What was done
It is told of none up to the last frame in which its seat's input has counted.

## Tests
`a_new_process_tells_its_game_of_no_input_for_a_frame_that_its_last_life_played`.

## Cost
None.
