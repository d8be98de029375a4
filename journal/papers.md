# How a player's papers are found, kept and handed in

## The problem
Testers showed 18 bugs in a player's files. Nearly all came from four assumptions: that a file which can't be read is not there, that each program knows a race's files,
that a paper reaches the league through the disk, and that nothing happens between a check and a move.

## Found, absent or unknown
`crates/net/src/lookup.rs` answers with `io::Result<Option<T>>`. An enum of three was not needed, since `?` already makes the error the default. Clippy bans `exists`, `is_file` and `is_dir` in the player's crates.

To fail on every unknown would let a bad disk keep a player from a race. So each reader chooses by what is at stake.

| unknown | what is done | why |
|---|---|---|
| the pin, a league key, the note of hiding | stop | A guess gives something away. |
| a result in this race's folder | stop | The race is over, and to go on says that it has no result. |
| whose the folder is | race, and warn | It may be a race that has yet to start. |
| whether a race is over | rejoin | That costs only time. |
| a receipt, a link | hand the paper in | The league gives another receipt. |

## One list
`RaceFile` names each kind. The folder, the client, the fleet and the launcher match it with no wildcard. `DataFile` stays beside it, since games match that one, and it must be free to grow.
A paper that has moved aside is told by its own word, or by verifying against `race.json`. A label in each `earlier-N/` was rejected: a live process would take such a folder for its home.

## Papers that the disk has not taken
| option | why not |
|---|---|
| Wait longer for the disk. | Any limit loses to a slower disk, and none hangs the exit. |
| Have the game pass the result to the client. | Every game would have to change, and a proof comes after the ending. |
| Keep them in the `DataFolder`. | A game that makes a second one for the same path would lose them. |

So the process keeps them, by folder and race, as it does its first lives. They are printed too, in case the league is down until the process ends.

## A move that comes too late
To look again after a move, and move the file back, has a window of its own. To move into a folder that is then renamed would take a live race's home from under it.
So a mover makes an empty folder `door-ID/`, and names its files as `door-ID/../NAME`. Whoever takes the folder removes every other door, and the system then refuses the late move. Windows drops the `..` without looking, so there that stops nobody.

The first doors lay in `earlier-N/`, and also marked where a takeover was moving to. So to shut one late lost that mark, and a late label was not fenced at all. Door and mark are now apart, and both the label and the shutting go through the door.
That makes a lock which anyone can take from a process that is stopped. Two live takers can take it from each other, so the loser waits, twice as long each time.
