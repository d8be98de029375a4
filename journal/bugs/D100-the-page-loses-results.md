# D100. The page loses results, and saves replays that don't play

**State:** fixed. **Found by:** a tester.

## How it showed
On a phone, "Race again" came up under a thumb that was still tapping, and the unsaved result was gone after 0.7 s. After a reload in mid-race, and in 2 of 11 races with a pause of 5 or 8 s, "Save replay" saved a file that
was rejected for missing inputs. After a reload on the result it saved nothing.

## Cause
A tab held one result, and its replay only in memory. A seat that rejoins from a snapshot never gets the inputs before that, and nothing checked the file.

## Fix
- `crates/page/site/shelf.js` keeps the last 20 races in IndexedDB, and each piece of a replay as it is recorded.
- The result's card takes no tap until a thumb that raced has rested for a second. A fixed delay would not do, since "Race again" is enabled some seconds later.
- `crates/page/src/reel.rs` offers a file only if the viewer's own check passes. Otherwise it fetches the inputs of its rivals' tabs, or says that it can't.

| way to fill a gap | why not, or why |
|---|---|
| A rejoiner fetches all that it missed, in the race | It would take the uplink when that is dearest, and peers forget claims after 15 s. |
| The spectators' feed | It is off unless a player asks, since strangers learn its address. |
| Letters through the introducer | The first plan. A stranger's tray passes 40 kbit/s, so a minute's race of eight, at 290 kB, would take a minute. |
| **Data channels, in a room apart** | They share nothing with the lobby or the next race. Only the roster's keys are answered. |

It fetches a rival's whole file, and from all rivals in turn. Asking for the gap alone would be less to send, but the page would have to know the format of a line.

Native seats answer too, by the same code (`crates/lobby/src/swap.rs`), unless they hide their address. Only a key of the roster gets a link, where any visitor of the room did.
At first bots did not answer. On a starved machine the host then had the same gap as the tab, and only its bots had the whole. So they do.
Asking all at once sent seven copies up the host's line, as a tester found. Three turns in four now go to the rival who is furthest on.

## Tests
In `.ci/browsers`: `thumb`, which went to the lobby before; `tabs_alone`, in which one of three tabs is away for 5 s; `native_fills_gap`, which has only native rivals; and `gap_stays`, which can't reach them, and was offered a broken file before.

## Cost
The page runs the race once more at the finish, on its own thread. A tab with a rival who came by the link stays at the introducer for a minute after it, so a host's server ends that much later.
A native seat with such a rival exits only when nobody has asked it for 2 s, which holds it for a minute at most. That was 10 s, which a thin line outlasted: `a_seat_stays_for_a_rival_whose_line_takes_long_over_the_replay` in `.ci/strangers`.
