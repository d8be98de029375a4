# One launch

## The problem
Before it sends anything, a process must take its key, its seat, any saved result, its port and its folder, in that order. `peer`, C, `join` and `Player::start` each did so by hand, and a party did not at all.
The bugs of that order were each found in one of them and mended there: [D238](bugs/D238-a-second-launch-gets-past-the-lock.md), [D249](bugs/D249-the-port-comes-first.md) and [R666](bugs/R666-a-frozen-game-keeps-the-port.md).

| | the key's lock | the seat's lock | looks for a result | beside a frozen game |
|---|---|---|---|---|
| `peer` | until it has its port | once | once | another port |
| C | none | twice, and free in between | twice if the port is taken | another port |
| `join` | all along, by `Player::hold` | once | up to three times | iroh picks a port |
| a party | none | once, after it had taken the first launch's links | once | "address in use" |

The wrong assumption was that a transport can be made first and handed over. To make one is already to take something from the first launch: its port, or its place at a relay.

## What was chosen
Two types in `crates/net/src/launch.rs`. Each step gives the value that the next needs.

1. `Launch::begin` locks the key, and then owns it. A game that knows its race from the outset leaves this out.
2. `Seating` locks the seat, and looks for a result.
3. `Seating::start` asks a closure for the transport, so that comes last, and its failure hides no result. The player beats for both locks.

`Player::start` and `Player::join` are now that, with a transport that is made already. `SeatLock`, `bind_seat` and `Player::hold` are released, and stay.
Nothing here was timed: no step is on a race's path.

## The options

| option | why not |
|---|---|
| Mend each caller again | A party would have been the fifth copy. |
| One call that does it all | A lobby needs the key's lock minutes before it has a roster, and `peer` drives no `Player`. |
| A party takes the key, and locks it itself | Its network is bound by then. With iroh the second launch has taken the first's place at the relay. |
| A party's lock is named for the party | A host has no invitation until it has bound its port. |
| One lock for the key, in place of the seat's | One key may race twice at once, as a leaver and a newcomer. And a roster's first life must never be kept out. |
| A folder for each life, so that nothing is taken over | It would delete most of `tenancy`, but changes the layout that outside programs read. |

## Who beats for a party
A party has a thread of its own, which runs on when the game hangs. If only that beat, a hung game would keep its player out of the race until the window had closed.
If only `poll` beat, a game that loads for 3 s would count as frozen. So the thread beats between races, the `Player` in one, and `poll` always.
The price is that a game which hangs in the lobby must be ended by hand. No window is closing there.

## What failed
- **A passed-over party would have gone on talking.** After 10 s unheard it calls everyone anew, and they follow whoever spoke last. It is now silent while the later launch runs.
  The lock looked for such a launch only at a beat, which a hung game never gives. It now also looks twice a second.
- **A leaver kept its own player out.** A race held a clone of the key's lock, so one who left a party in mid-race could join no other for up to 80 s. Dropping a party now ends the launch.

## Tests
`crates/party/tests/parties/launches.rs`, `crates/cli/tests/commands/second_launch.rs`, and the first test of `crates/net/tests/join.rs`.
