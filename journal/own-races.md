# A game's own races

**The problem.** A studio's racer ran as eight processes, but `report` said that no seat had left a trace, `Stats` had no lag or freeze, and `race` was only for the karts.
So it wrote a launcher and a bad network of its own.

## Where the trace is written

| option | why not, or why |
|---|---|
| Each game wraps itself, as the karts' window did | 150 lines for each game and each binding. The window's wrapper had already lost `describe`, `buttons` and `effects` by not passing them on. |
| `Simulation` writes it | The core would know of a file format and a wall clock. |
| **`Player` wraps the game in a `Witness`** | One wrapper, natively and in a browser. A lint refuses it if it leaves out a method of `Game`. With no trace it costs a test of an `Option` in each step. |

The lines and their writer moved from the lab to a crate that a game can depend on, and the window's second writer is gone. A person's trace gained `wait` and `delay` by that,
without which the report could not say whose inputs a freeze had waited for.

The trace is in the data folder, and moves to `earlier-N/` with the rest of its race. So what a player sends is one folder, which `desync` and `replay` read too.
It is off by default, since each settled state is saved and hashed. That cost is the game's own `save`, and was not measured.

## What went wrong

- **The first real trace broke promise 3.** The tutorial's stick clamps its axes in `from_bits`. The `input` line had the parity of the bits as signed, and `settle` that of the clamped ones.
  Both now go through `from_bits`.
- **The checker took the default `Config` for a race with no scenario**, and so would have blamed every game that rolls back over 2 frames. A `Player` now writes its settings.

## The summary

It is added up beside the simulation, from the feeds and the refreshes, so that no rule can come to depend on it. Its numbers are whole, so that it has a bounded size as JSON.

## Real processes

The launcher knew of the karts in one line. It is now a crate under the workbench. Spectators and the bare peers that measure the floor stay with `skidline race`.
