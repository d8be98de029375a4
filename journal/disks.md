# Keeping the disk out of the race

## The problem

The thread that talks wrote the replay, the trace and the log, and saved the result. Any error ended the peer. So a slow disk put
its player out of the race, and a full one cost the player a result that a quorum had signed.

These are races of three `peer`s for 15 s, with `strace -e inject=write,fsync,fdatasync:...` on the files of one.

| its disk | before | now |
|---|---|---|
| each call takes 300 ms | none of its 928 inputs counted | all 893 counted, and every file was saved |
| `ENOSPC`, or `EROFS` | it exited with 2, and nobody raced | all counted; it printed the result and four warnings, and exited with 0 |

## The design

Each file has a thread, since a call to a stuck disk can't be taken back or timed out. A stream goes through a `Spool`, which holds 4 MiB
and then takes no more, so that a file is cut short and never has a gap. A file that is written whole is a `Chore`. Nobody joins these
threads, which is what lets a process end. One thread for all files would be simpler, but a stuck replay would then keep the result from
a disk that could take it.

The game is told what is **not** saved, and never that something is. Its ending waits until the disk has answered, for 3 s at most. So once
there is an ending, whatever is not named has been synced. Those waits count only the time that the process has run: a pause stops the
threads that write too, and must not use up their time.

C and C# could get a result only by reading its file, so they have new calls for it. `host` and `join` keep a key in memory if they must.

## The trace: a real trade-off

A killed peer's trace should hold every input that another seat saw. Writing before sending gave that for nothing.

| option | |
|---|---|
| write on the thread that talks, and move away at the first slow write | Not built. The first stuck write never returns. |
| a thread that nobody waits for, written to a few times a second | Not built. It is the cheapest, and loses the lines that explain a crash. |
| a pipe to a process that writes | Not built. It outlives a kill, but doubles the processes of `race`. |
| **a thread, waited for while it keeps up** | The wait is 2 ms and a twentieth of the time at most, and nothing once the disk is behind. |

In 126 kills on a machine with twice as many busy threads as cores, no trace lacked an input that had counted, as before. The price is two more
wake-ups a frame: a `metro` peer of `race` went from 1.56 to 1.73% of a core, and from 10.7 to 11.5 MB (four races each, side by side, on the dev
profile). A game's `Player` has no trace, and wakes its replay's thread once in two seconds.

A peer of `race` has since stopped paying that price. It has a launcher to outlive it, so its newest lines wait in a mapped file, and the launcher adds
them to the trace when the process is gone (`crates/launcher/src/tail.rs`). It makes that file as it starts, on its own thread. A `peer` started by hand still waits as above.

## What it gives up

- The note of the start is no longer sure to be synced before this peer signs a result. A disk that is 3 s late with it is warned of.
- A new process waits a second to learn whether a note is there. After that it goes on as one with an empty disk would, until the disk answers.
- The key, the roster and the program itself still have to be read, and `play` needs one folder that works to start its bots.

## What went wrong on the way

- `play` read `faults.jsonl` on the thread that talks, every 15 ms. It was found by reading, not by a test.
- The replay was read before it was appended to. With `/dev/full` in its place that read has no end, so only plain files are read.
- The first test for a stuck note listened on another seat's port for a moment. That seat then once never showed up, most likely because a
  process forked by another test still held the socket. The test now uses a proxy.
