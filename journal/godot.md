# The paced check, and Godot

**The problem.** An outsider wrote karts in GDScript. `check_determinism` passed three games that can't be raced: it is one call, so the engine's own frames never come between its steps.
There was no Godot binding, C had no spectators and only a flat state, and several pages led the reader wrong.

## The paced check

The three games have eight karts that hit each other by `move_and_collide`. Each cell is the first frame that differs, in 1,200 frames, with bots driving and then with sticks that are held at random. Godot is Debian's 4.6.3.

| karts are | seats | one call | a second at once, then that second paced | **all at once, then all paced** |
|---|--:|---|---|---|
| `CharacterBody3D` | 8 | passes | 0, 26 | 16, 0 |
| static bodies, Godot Physics | 8 | passes | 174, 46 | 174, 26 |
| static bodies, Jolt | 8 | passes | **passes, passes** | 176, 26 |
| `CharacterBody3D` | 4 | passes | 0, 45 | 16, 0 |
| static bodies, Godot Physics | 4 | passes | **passes**, 26 | 196, 26 |
| static bodies, Jolt | 4 | passes | 196, 46 | 196, 46 |

**My first design failed.** It took turns, 60 frames at once and then those 60 paced, so as to keep few states and make no long hitch. It missed 3 of the 12 runs, and one of the three games altogether.
My guess at the cause, which I did not confirm in the engine: its broad phase is only brought up to date in its own frame, and a second's staleness is often too little to change a contact.
So the check plays everything at once first. To keep its strength the same for a big state it compares a hash of each frame, and keeps only the first 256 MiB of states, for naming fields.
The losing design is not in the history: it is the same code, with the first half cut off after 60 frames and begun again when the second has caught up.

**It found a fourth bad game**, which the outsider took for sound, and which was also my example's first form. Its karts never touch each other, and the track is four static boxes.
On Godot Physics it differs in 4 of 5 sets of inputs, with the kart against a wall and, where I looked, in a corner. On Jolt it differs in none. With the track as one concave shape it differs in none on either.
Bots never found it, since they keep out of corners. So the pages say to give the check inputs that hit everything. `crates/godot/test physics` has all eight ways.

## The addon

| choice | taken | the other |
|---|---|---|
| What it stands on | The Rust crates, through `godot` 0.5 with its core classes only. | The C interface and godot-cpp would be C++, and need a second toolchain. |
| A game | Any object with methods called `_race_…`. | A base class would keep a game from being the `Node3D` that owns its track. Bare names such as `build` clashed with the outsider's own. |
| A script's error | `_race_step` returns the state. A failed function returns nothing, and the race then stops with nothing signed. | If it only changed the state in place, a half-stepped state would be hashed and voted for. |
| Who refreshes | The race's node, which asks `_race_input`. | A `refresh(input)` that the game calls would stop when the tree is paused, and a leaver's vote would be each game's to remember. |
| What is drawn | A deep copy. | The library's own dictionary is free, but drawing code that wrote to it would cause a desync. Godot's read-only flag is shallow. |
| A game that is freed | The race is abandoned. Closing the window leaves politely first, while the tree is whole. | A node out of the tree has no physics, so it would vote for wrong states. |

**Eight processes raced a cup of three**, over ICE on loopback with no input delay, twice. In the second race the host was killed, and came back by its saved way back. All eight had the same three results and the same cup,
nobody diverged, and a ninth process that watched the first race verified its result. On the traces `skidline check` held promises 1 to 4 and the ending. It can't run a GDScript game's replays, so it gives the fifth as known issue C1.
The median stall was 0.79, 0.78 and 0.26% in one run and 0.91, 1.04 and 1.71% in the other, on a debug build and a machine of 32 cores whose load was over 100.

## A state that grows, in C

A callback for "bytes in use" would have been one line, and would still forbid a pointer, and so a `std::vector` or any C# object. So a block may own memory, by `copy`, `discard`, `save` and `load`.
In C# the block holds a number in the game's own table. A `GCHandle` would be quicker, but a block that was kept too long would then crash the process.

## What each interface costs

Microseconds of the game's thread for a frame: the paced check, a racer who is alone and feeds, and its spectator. The range of three runs of 240 frames, by [`timed.sh`](data/godot/timed.sh), on release builds and a machine of 32 cores whose load was 75 to 145.
A small state is 256 bytes, and a large one 1 MiB, but 1,024 dictionaries in the last row. Godot's clock is the wall's, and the others' is CPU time. The racer's and the spectator's include their refreshes before and after the race.

| | small: check | racer | spectator | large: check | racer | spectator |
|---|--:|--:|--:|--:|--:|--:|
| Rust | 2 | 88 to 94 | 111 to 119 | 2,340 to 4,523 | 890 to 1,070 | 466 to 604 |
| Bevy, one resource | 23 to 25 | 316 to 347 | 297 to 302 | 11,127 to 12,133 | 1,446 to 1,702 | 869 to 972 |
| C, flat | 2 to 3 | 117 to 123 | 141 to 149 | 2,353 to 3,799 | 1,250 to 1,343 | 1,403 to 1,477 |
| C, owned | 2 to 3 | 113 to 122 | 131 to 141 | 2,392 to 3,056 | 679 to 972 | 413 to 469 |
| C#, flat | 56 to 84 | 165 to 180 | 177 to 186 | 2,112 to 3,091 | 1,418 to 2,731 | 1,835 to 2,946 |
| C#, `Game<TState>` | 98 | 223 to 232 | 186 to 195 | 6,180 to 6,890 | 1,777 to 2,742 | 1,293 to 1,530 |
| Godot, one packed array | 155 to 173 | 380 to 404 | 268 to 288 | 4,368 to 4,971 | 1,098 to 1,979 | 602 to 1,071 |
| Godot, a dictionary for 64 bytes | 204 to 254 | 430 to 469 | 267 to 323 | 9,021 to 10,494 | 6,976 to 7,953 | 9,018 to 10,041 |

An owned state in C is cheaper to draw than a flat one, since a refresh copies out only the pointer. The check's large figures are probably mostly first touches of the 240 MiB that it keeps.
**The one slow case is many dictionaries in Godot**: each is copied for the rollback and twice more to draw. A thousand take half of a frame, so the addon's page says to use packed arrays.

## What the pages got wrong

- **The removed player.** The sample's `ok_or("no result")?` was the small part. The others left as soon as they had scored, so a removed player could never fetch the last result. `is_cup_over` waits until every member counts the same races.
- **`relayed_links`.** A league's report had been mended, by a thread of its own, but a party's player still said 0. The transport now says which links a relay carries, and the league's own count is gone.
  Four Godot players who hid behind coturn each said 3. A browser's player and iroh still count only other players' relaying.
- **Valve's sockets.** The outsider's sample never dialled again. Mine first did so when a connection ended, and the player who crashed was removed: its old connection had not timed out after 7 s, with `TimeoutConnected` at 2 s. It now sends on a player's newest connection.
- **A leak of mine, which a reader found.** A feed was refused to a player whose *option* hid its address. A rejoiner stays hidden without the option, and could then open one. C and Godot now ask the race. No test of theirs covers that.
- **Found on the way:** a spectator took the roster of one who races alone for a lie, since it threw away `"alone"` with the fields that the race's hash does not cover.
