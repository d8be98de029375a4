# One process in a seat, on one machine

## The problem

A second launch that is closed again can be given the seat at the first one's next hiccup, and the player is then ranked last ([W19](bugs/W19-a-replaced-process-takes-the-seat-back.md)).
No rule among the peers can end that, since it looks just like an honest restart. With the first process stopped for 1.6 s, it removed the player in 2 of 2 real races.
But nearly every second launch is on the first one's machine, where the two can see each other.

## The options

| option | what came of it |
|---|---|
| A lock in the data folder | `host` and `join` have one. It does nothing for a launch with another folder. |
| A lock alone, by race and key | Tried as part of a larger design: 0 of 2 such races removed the player. But with the first process stopped for good, a launch 3 s later exited, and the player was last. With no lock it races on. |
| A lock with a heartbeat | Chosen. It only ever makes a process sign less, and gives way to a freeze. |
| A named socket | Not built. It needs no disk, but any user can take the name, and each system has another kind. |

## The design

`crates/net/src/seat_lock.rs` locks an empty file, and sets its time every 100 ms. A launch that finds it locked exits once that has moved twice. It goes on if the lock frees, or the stamp is 3 s old.

- **The stamp follows the game, not a timer.** A `Player` stamps only when a refresh has news from the thread that talks. A hung game whose other thread runs on would otherwise bar its own relaunch.
- **The stamp is the file's time, not its bytes.** So a full disk takes it, and on Windows, where a lock bars reading, it can still be seen.
- **Two moves, not one.** One can be the last stamp of a process that is going.
- **The first life is never kept out.** A launch that saw the roster a moment sooner could otherwise bar the only process that can start the race. So a launch that waits for its roster locks its key too ([D238](bugs/D238-a-second-launch-gets-past-the-lock.md)).
- **A launch that goes on beside a frozen holder stamps too**, and takes the lock when it frees. So a third is kept out.
- **The folder is the user's own**, with mode 0700, or it is not used. Another user can at worst switch the lock off. On Linux it is in `/dev/shm`, so that it needs no disk and no variable that two launches might not share.
- **Nothing waits for a disk** for more than half a second. A thread of its own does every call.
- **A file is removed** only if nobody holds it and it has had no stamp for an hour.
- **The lock is let go at the ending**, so that a later launch can be handed the result.
- `join` looks at the lock before it binds, since an endpoint with the same key would take the first one's place at the relay. At first that look stamped a frozen holder's file, and the launch then waited 3 s more for its own stamp.
- The processes of `skidline race` take none. Their launcher never starts two, and two runs with one seed have the same keys.

## What it costs

A thread, and one system call in each 100 ms. A restart after a crash finds the lock free, and takes it with no wait. A launch beside a frozen game waits until that has been frozen for 3 s, and for 250 ms at least.
A child that the game has forked, and that outlives its crash, counts as a frozen holder.

It does not help on two machines, for two users, or once the first process has been frozen for 3 s. W19's rules stay for those.

## Tests

`crates/net/src/seat_lock/tests.rs`, the second launch in `crates/net/tests/join.rs`, and `crates/cli/tests/commands/second_launch.rs` with real processes.
