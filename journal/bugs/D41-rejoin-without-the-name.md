# D41. A guest that rejoined without `--name` was refused, and ranked last

**State:** fixed. **Found by:** a tester.

## How it showed
A guest crashed as the race was dealt, and was back in 1 s with `join TICKET`. It said that the host's card was not true.

## Cause
A guest checks its name on the card. The key outlasted the crash, and the name did not.

## Fix
A name that is given is stored beside the key, and is the default from then on. One who rejoins at that moment under another `--name` is still refused.

A tester then saw that each `join --name` wrote the file anew in place, unsynced, so a crash could leave it empty. It is now written only if it differs, to a new file that is synced and then renamed.

## Tests
`a_guest_that_crashed_before_it_had_the_card_need_not_give_its_name_again` and `a_saved_name_is_replaced_whole` in `.ci/strangers`.

## Cost
One more small file for each guest, and one sync.
