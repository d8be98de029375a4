# Switches with no page of their own

Each switch that is off by default says beside it what it gains, why it is off and when to turn it on. A survey of `Config`, the crates' features and options, and the commands' flags found these with no figures or no page to name.

## Weaker finality

`Finality::Trusting` had last been measured on version 4, before [holders](holders.md). This is the mean lag in frames on `88e570a8`, from
`skidline sim scenarios/NAME.toml --races 6 --seed 8201 --set seconds=30 --set game.display_hz=60 --set config.finality=KIND`.

| | `strict` | `trusting` | `eager` |
|---|--:|--:|--:|
| `world` | 10.9 | 10.6 | 9.8 |
| `jitter` | 11.9 | 11.9 | 11.0 |
| `edge` | 16.0 | 10.5 | 10.1 |

The worst stall was at most 0.22% in each. So `Trusting` gains only where every seat is far from every other. [`Eager`](eager.md) gains more on all three, and risks shown frames where `Trusting` risks settled ones. But a league refuses it.

## A fitted input delay

A party fits the delay to its round trips, unless `fits_input_delay` is cleared, or in C `keeps_input_delay` is set. `skidline population` fits it only with `--choose-delay`, so that its figures are those of the default `Config`.
In 800 races of the population, fitting took the mean lag from 7.65 to 6.86 frames, and the mean stall from 0.39 to 0.49%. As many inputs were lost.

## Two that trade no speed

- **`league --behind-proxy`** takes a client's address from a header. Without it all clients behind a proxy share one limit. It can't be the default, since a client that connects directly could then claim any address.
- **The page's feature `builder`** keeps wasm-bindgen's tools out of every build but that of `cargo page`. The time saved was not measured.
