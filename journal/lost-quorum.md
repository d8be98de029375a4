# A race that has lost its quorum

## The problem
In 800 races drawn as players' evenings, every lost result was a duel. Its survivor sat before a still screen for a minute, and after "Leave" for as long.
The minute can't simply be cut. Those who stay rely on it: after a standstill of under `LEAST_PATIENCE` they take a silent seat for crashed, time it out, and call the standings [fair](fair-standings.md).

## The argument
The claim is that no honest player is rated wrongly by any of this.

1. **Nothing changes for a player who chooses nothing.** `policy/ending.rs::gives_up`, the look-back and the fair bit read neither the holdup nor its window. No datagram differs.
2. **To the others, a player who goes at once has crashed.** It signs no vote, halt or word that a leaver would not, and then stops. Any player could already do that by killing the game, so each run is one that the rules already allow.
   Its rivals are rated as after any crash: by a result if they can make one, or else by the last fair certificate.
3. **The chooser may be ranked last**, if it was the one cut off and the rest raced on. That is right, since it quit, and it is told so first. So only a call of the game's may do it, and only once the window has passed.
   The node leaves by itself when its game hangs, and that leave stays as long as ever. So does one from before the window, whose player had not been offered the choice. Our page, whose races are not ranked, repeats such a leave at the window.
4. **It does not go while that would cost someone whom it can hear.** If another member is in touch and has not left, and a quorum could still come together, it stays as any leaver does. So it does while it has a place to lose.
5. **An unranked finish makes no paper.** It is a leave, and a copy of the last settled state that the game steps on. No rule of the race hears of that copy, so nothing of it is signed, voted on or put in the replay.
   `Game::settled` is not called, and the ending is `Left`. `verify` and the league get only a record of abandonment, with standings that a quorum certified before.
6. **The record at the window starts no clock.** See below.

## Where the record goes

| | |
|---|---|
| `abandonment.json`, as any other | Lost. `join` hands in whatever is in that file, and other games whatever `Player::abandonment` gives. A timer would tell the league that a race had broken off which may yet go on. And the disk keeps the first of two records that reach as far, so the one that owns up to a pause could be lost. |
| **`held-up.json`, which nothing hands in** | It is a whole record, and `verify` reads it. A player whose game is killed while it waits can hand it in, but must do so itself. |

## Whom it names
With a quorum in touch, the game was told only after 13 s, and of nobody ([R48](bugs/R48-held-up-by-nobody.md)). Now a race whose frames have stood for 1.5 s names the members that are out of touch, or else the racers whose inputs it lacks.
That is what this peer sees, and no proof. Nothing is rated by it.

That 1.5 s was first counted in beats. A game with one thread at 30 Hz takes only half of them, and was told after 3 s. The hung games of `told-late-beside-hung-games` were only what stopped the race.

Frames run on after the last, so a finish is timed by itself. After 1.75 s without a quorum's signatures it names those who have not signed: the last frame, then the ruling, then the result.
The wait for a seat's window doesn't count, or players would be offered a way out just before their result.

## Finishing together

| | |
|---|---|
| a new race among those who are left | It needs a roster, so all must choose at one time, and one more crash stops it again. Not built. |
| the first to choose sends its state to the rest | A game would load bytes that no quorum has signed, in a process whose vote may still be needed. And 1 MiB takes seconds. Not built. |
| **the first to choose sends its inputs** | Each plays them from its own snapshot of the newest certificate, which peers that have been in touch for a window share. Any inputs are inputs that the game has to bear anyway. |

[The protocol](../docs/wire.md#an-unranked-finish) has the rules. Nobody waits for anybody: a player drives its own copy, with the others' controls, until it has caught up with its lead. So it can choose late, and its lead can die.
Notes as parts of the race's datagrams would have kept a player that has ended in touch, against step 2 of the argument. So they have keys of their own, and a node that is done carries nothing else.

A lead sends round and round what a follower lacks. At first it went round only on passing its newest frame, which moved on as fast. So a lost note was made good after 4 s.

## Left
- A follower doesn't guess, so its lag is the round trip to its lead and a few frames. Notes are not passed on, so it needs a link to that lead.
- A kart is undriven until its player chooses. A lead that cheats can spoil the others' unranked finish, and nothing else.
- A race whose frames run on with no certificate is still reported after 13 s.

## The CPU of a finish with no result
Race 404 of `search --seed 91001` took about 100 s to simulate at `96d1da74`, nearly all in a scan of the whole window at each tick. Since `History::window_closed` searches by halves it takes 3.7 s, and its busiest peer 0.16% of a core. Nothing more was needed.
