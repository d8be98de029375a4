# A game that is not ours: reasons, a log, and the lab

Tried as a studio would, the library failed in silence. Peers with another input delay sat in the lobby for 30 s and then said
`NoQuorum`. So did a duel that had diverged, and a race that had lost its quorum. There was no log, and the lab knew only karts.

## Naming a setting that differs

A join request and the start ruling carry one hash of the settings, the rules and the starting state. From a hash nobody can tell
what differs. These were weighed, and only the last was built.

| option | what is wrong with it |
|---|---|
| The settings in every join request | Every admission in the log grows. A late-comer sees only the start ruling, and would learn nothing. |
| A new message, sent in answer to a request that differs | A new part, with its own resending, fuzzing and lies. |
| Trying values until the hash fits | It can't tell rules from state, or find two differences. |
| **Make the hash legible** | The hash of the whole shrinks to 22 bytes. |

The 32 bytes now begin with the four settings and four bytes of the rules' hash, and the first byte that differs names the setting.
No datagram grew, no message is new, and the start ruling explains itself with a quorum's signatures on it. A collision takes 2^88
tries, and would only let a replay name other rules.

**Telling and ending are apart.** The game is told at once (`Event::Blocked`). The race ends early only if the start ruling has other
settings, or if the seats that differ leave no quorum: four of eight. So it takes as many liars as could end the race by staying
away. Two rules keep it so. A seat's word counts only over its own link, so nobody can replay another's old request. And it counts for
nothing once that seat has also asked with the right settings, by any route. The quorum here is five even where the start takes
six, or three liars could send one honest peer home and then start without it. Five against three therefore wait out their 30 s, with
the reason on the screen, and the three have time to mend their settings.

A peer with another *roster* can't be named: its datagrams fail the link's key like any stranger's. The log hints at it.

## A duel that diverges

It is told when no state can have a quorum at some checkpoint, which is a round trip after that checkpoint. Each side keeps its own
state for `diverged-FRAME.own`. The race is not ended then, because a state can heal and a later checkpoint be certified. The game
may leave.

The first version put absence before divergence, so a player who gave up first would have turned the other's reason into "out of
touch". It also left a process that restarted in a duel with no reason at all, since nobody but itself was missing: that is
`NotAdmitted` now. That showed on running each cell of the guide's table of small races, as did a wrong guess in the table: a duel
does survive a player who leaves.

## The log

The roll records only `Late`, for three causes, and it must stay pure for the model check. So `policy/explain.rs` works the cause out
afterwards from two consecutive rolls, and only if someone listens. Lines carry the seat and the race clock as fields, so there is no
span to enter on each tick and no clock in the core.

With no subscriber, `skidline sim scenarios/dropout.toml` took 11,276 million instructions before and 11,266 million after (callgrind,
release build): no cost that shows. The core links four more small crates. The subscriber adds 160 kB of code to `skidline`.

## The lab

A `Plan<G>` would have made the simulator, the racer, the liars and the search generic, for the sake of two files that touch the game.
Instead a plan holds two function pointers, and the game is behind one type. The karts go the same way as any other game, so that way
can't rot. The digests of 129 races were the same before and after.

- **Faults of the physics** need no help from the game: the lab adds a taint to the saved bytes. A state with none is saved as the
  game saves it, so `replay` treats simulated and real races alike.
- **Bots** need none either, since every game must already take any 64 bits.
- **A trace keeps an input's parity.** Wider values would have changed the format, the checker and the audit, and made every line of
  a record several times as large in memory. The state's hash and `replay` cover the other bits.
- **Fewer seats.** `--set players=3` is refused by seven of the nine public scenarios, which name higher seats. Dropping those tables
  would have quietly dropped the crash from `crash`. So `--seats 3` draws three of the eight for each race, with their troubles.
- **The commands** moved to a library, so a game gets the same flags, shrinking and files, and not a second, poorer API.

The guide's game held every promise in 300 drawn races (`coins-lab search --races 300 --seed 77`), and in 60 races of the public mix
with each of 2, 3, 4 and 5 seats.
