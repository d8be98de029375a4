# The window

**The problem.** The game needs a window, in the same program that `race` starts thousands of times and
that must build and run on a machine with no graphics packages.

**What was chosen.** Drawing on the CPU with `tiny-skia` and `ab_glyph`, shown by `minifb`, which loads
X11 only when a window opens. The painter needs no display, so an ordinary test looks at its pixels.
`macroquad` was passed over because it needs OpenGL and owns the main loop, and `winit` for its size.
Neither was built or measured.

Before and after, on a 32-core machine that was busy with other work (a few unrelated commits lie between):

| | without | with |
|---|---|---|
| CPU time of a clean `cargo run --release` | 206 s | 232 s |
| shared libraries linked | libc, libm, libgcc_s | the same |
| a peer's peak resident memory, most of 16 | 6.5 MB | 7.3 MB |
| of which its own, not pages of the program that all peers share | 676 kB | 692 kB |
| a peer's CPU time in the built-in race, median | 173 ms | 163 ms |
| instructions of `skidline --version` | 0.57 million | 0.67 million |

The price is in drawing: 1024 x 576 at 60 frames a second took 43 to 68% of a core under Xvfb. A larger
window only stretches that picture. There is no sound.

Profiled, over half of that was smoothing edges. Shapes that differ little from what is behind them (grass, skid marks, hills,
trees, plates) are no longer smoothed. `play` under Xvfb, over ten seconds of a race on a busy machine, went from 44% of a core
to 28% in the same quick build. An eighth of what is left is `minifb` stretching the picture.

**The window is a game like any other.** It calls `Player::refresh` sixty times a second by a timer, since `minifb` can't wait
for the display, and blends the karts between two frames. At first the whole session ran on a second thread and the window drew
when it was told to, which no engine can do. The price is that a window which is held still for over a second and a half, as
Windows does while it is dragged, is a long hitch: that player drops out, and comes back.

**`play` is the launcher, not one of its children.** Giving one child a window would have been less code,
but the window would have died with each race, and a missing display would have been found only after seven
bots had started. So the player's seat is a plain `Player`, behind the same network model, and has no trace.

## What went wrong

- Escape did nothing when `xdotool` pressed it. The key was polled once a frame, and the press and the
  release both fell between two polls. All keys are now latched from their events. In a bot's trace, six
  such taps of the space bar came out as 1 or 2 frames each, and holds of 0.6 s as 37 to 39.
- A name over every kart was unreadable, because the field races as a pack. Only the kart to catch and
  any that is away are named now, and the player's arrow is drawn over everything.
