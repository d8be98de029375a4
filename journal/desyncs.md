# Finding the frame of a desync

## The problem

A player who diverged was left with its state at a checkpoint, and perhaps the quorum's. That says "somewhere in these 120 frames, from byte 1006".
The inputs are in the replay, so the makers can compute every right state. What they lack is the wrong machine's states between two checkpoints.

## The options

The costs are those of a racer on rapier with 217 kB of state, whose step, save and hash were measured at 242, 295 and 61 µs.

| option | cost | what it gives |
|---|---|---|
| Hash every frame | 356 µs a frame, more than the physics | The frame, but the fields only at the checkpoint, when the error has spread. Behind a switch, it is off in the race that goes wrong. |
| Keep every settled state until its certificate | No time, and 26 MB or more in every race | Frame and fields. |
| Save states only when frames are played again | Nothing in a sound race | Nothing for a fault that strikes once, or for a state under 32 KiB, which is fetched and not played again. |
| Save as many as fit 1 MiB, and 32 MiB when frames are played again | 2 more saves in 120 frames | Chosen. Frame and fields for a fault that repeats, and for any fault under 8 kB. Otherwise a range: 40 frames at 217 kB. |

Only the last was built. It adds no step of the game, so no race is timed differently.

At first the states were kept whole. The test of memory under floods caught that: four quiet sessions with 1,100 bytes of state went from 999 to 2,181 KiB. Each state is now kept as the blocks that differ from the last.
With every byte changing, on a busy machine, keeping one interval took 0.3, 1.8 and 3.7 ms at 8 kB, and 0.2, 1.7 and 2.5 ms at 217 kB, besides the saves. All 120 frames at 217 kB took 43, 63 and 104 ms, and 26 MB.

Only a process's first divergence has footage. A machine that is wrong and repaired at every checkpoint would otherwise write 26 MB every two seconds.

In a split `Event::Diverged` comes with the ending, a minute later, since a certificate may yet come. Few players wait so long. So the footage is written at once, with the rulings that its replay needs.

## Naming fields

`Game::describe` fills a list of names and values. A text to compare by lines has no path to a value, and Bevy's components need not have `Debug`. They do have `Serialize`.
Going through JSON would have been ten lines, but it writes every NaN and infinity as `null`, sorts the fields, and refuses a map whose keys are handles. So there is a small serializer.
