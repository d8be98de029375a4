# D506. In the window, the button stuck when the focus went

**State:** fixed. **Found by:** a tester.

## How it showed
The space bar was let go while another window had the focus. Two short presses 5 s apart were signed as one of 334 frames.

## Cause
The release went to the other window, and the next press was taken for a repeat.

## What was done
Losing the focus lets the button go, as it does in the page.

## Tests
`the_button_is_let_go_with_the_focus_and_its_next_press_counts` in `crates/window/src/window/tests.rs`. It opens no real window.

## Cost
None.
