# The figures on a fresh seed

All are simulated, on 60 Hz displays, with seed 7100001, to which nothing was tuned. Old is `96d1da74` and new is `9ab5641c`. Each ran once, since the simulator is deterministic.
No race broke a promise, and `smooth --seed 7100001` kept its limits on both. Its new table is in [figures.md](../docs/figures.md), and GGRS is in [versus.md](../docs/versus.md).

**Not measured again:** the population, the transports (so none of their goals), how many races a machine holds, `versus --responsive`, and twelve seats. A run of the population on this seed was stopped after 20 minutes on an overloaded machine, with no output.

## The goals

From `skidline sim FILE --races 100 --seed 7100001 --set game.display_hz=60`. Each cell is old, new and goal. Bold is met, and the rest is missed. Upload is the median race's most.

| | lag, frames | stall at p99, % | upload, kbit/s |
|---|---|---|---|
| `city`, delay 2 | 3.47, **2.12**, 2.5 | 0.06, **0.08**, 0.1 | 314, 314, none |
| `metro`, delay 4 | 6.12, 4.66, 4.5 | 0.14, 0.14, 0.1 | 319, 326, none |
| `metro` | 7.49, **6.08**, 6.2 | 0.06, **0.06**, 0.1 | 305, 289, 285 |
| `adjacent` | 7.60, 7.02, 7.0 | 0.25, **0.08**, 0.1 | 321, 311, none |
| `world` | 11.59, 11.19, 10.5 | 0.42, 0.14, 0.1 | 449, **380**, 400 |
| `jitter` | 13.80, 11.75, 10.5 | 0.58, 0.11, 0.1 | 554, 545, 480 |
| `edge` | 15.98, 16.05, 15.5 | 0.17, 0.14, 0.1 | 455, 347, 340 |

| bystanders | median stall, %: old, new | freeze, median / worst ms: old; new | goal | | inputs dropped, %: old, new |
|---|---|---|---|---|---|
| `wifi` | 0.39, 0.28 | 67 / 600; 67 / 367 | 0.15%, 100 ms | missed | 0.184, 0.179 |
| `home` | 0.53, 0.22 | 67 / 600; 67 / 150 | the same | missed | 0.070, 0.080 |
| `poor-wifi` | 0.50, 0.22 | 83 / 200; 67 / 150 | the same | missed | 0.129, 0.183 |
| two gaps of 300 ms | 2.83, 0.33 | 300 / 333; 50 / 67 | 100 ms | met | 0, 0 |
| `two-crashes-metro` | 6.03, 0.97 | 517 / 550; 67 / 100 | 100 ms | met | 0, 0 |
| `dropout` (p99 for worst) | 0.92, 0.71 | 217 / 233; 200 / 217 | 200 ms | met at the median | 0, 0 |
| `two-crashes-world` | 10.67, 6.65 | 633 / 700; 550 / 667 | 200 ms | missed | 0, 0 |
| two phones on a recorded LTE link | 4.87, 1.20 | 567 / 1,750; 183 / 483 | 1%, 300 ms | missed | 6.32, 6.06 |

The goal of at most 5% more lost inputs is missed on `home` (14% more) and `poor-wifi` (42%).

## The old version's table

In the columns of figures.md.

```text
metro|.03/.06|.03/.06|33/33|7.49|313|233|.00
jitter|.42/.58|.42/.58|33/50|13.80|576|517|.00
world|.22/.42|.22/.42|33/67|11.59|472|509|.00
edge|.03/.17|.03/.17|33/33|15.98|472|639|.00
metro, one thread|.00/.08|.00/.08|17/33|8.00|315|300|.00
jitter, one thread|1.11/1.51|1.11/1.51|50/50|12.99|623|650|.00
world, one thread|1.11/1.56|1.11/1.56|50/83|11.20|488|634|.00
edge, one thread|.63/1.29|.63/1.29|33/33|15.42|473|767|.00
drawn|.08/.76|.08/.76|33/67|8.04|468|378|.00
drawn, wireless|.67/3.77|.29/1.59|167/833|8.25|498|513|.08
wifi|.97/2.19|.39/1.19|300/667|7.52|331|418|.18
home|.89/2.34|.53/1.47|150/600|7.54|340|267|.07
crash|.14/.32|.14/.32|50/67|7.50|325|234|.00
dropout|.92/1.27|.92/1.27|217/233|11.62|500|505|.00
beyond|.25/.36|.25/.36|33/33|18.58|481|704|.00
poor-wifi|3.10/5.66|.50/1.00|267/483|8.18|395|348|.13
poor-wifi-world|2.70/4.48|1.00/1.65|250/533|13.26|498|571|.10
blips-world|1.91/2.46|1.91/2.46|200/233|12.00|494|504|.00
loner|.16/.53|.16/.53|33/50|8.99|401|500|.00
hitch|.36/.57|.36/.57|67/67|7.50|339|280|.00
lag-switch|1.02/1.48|1.02/1.48|117/133|7.59|332|365|.00
thin-uplink|.28/.59|.28/.50|33/83|11.70|481|523|.00
```

## Beside the first version

`893797c` has no model of a display, so neither side has one here: `skidline sim scenarios/NAME.toml --races 20 --seed 7100001`, on the same files. Each cell is `893797c`, and then `88e570a8`. Every promise held in both, each by its own checker.

| | stall, median / worst, % | median freeze, ms | the worst seat's median lag, frames | upload, kbit/s |
|---|---|---|---|---|
| `metro` | 0.00 / 0.00, 0.00 / 0.03 | 17, 17 | 6.0, 6.4 | 512, 286 |
| `world` | 3.06 / 3.54, 0.08 / 0.20 | 151, 50 | 6.0, 12.0 | 516, 380 |
| `jitter` | 0.42 / 0.59, 0.14 / 0.22 | 51, 53 | 6.0, 10.6 | 534, 518 |
| `edge` | 7.87 / 8.20, 0.17 / 0.22 | 67, 50 | 6.3, 15.2 | 517, 357 |
| `wifi` | 1.16 / 2.79, 0.81 / 2.07 | 391, 300 | 6.0, 9.4 | 514, 301 |
| `dropout` | 4.19 / 4.75, 1.22 / 1.43 | 556, 225 | 6.0, 12.5 | 533, 427 |
| `beyond` | 15.29 / 16.20, 0.33 / 0.48 | 83, 57 | 8.4, 17.6 | 521, 334 |

**The first version has less lag everywhere, and half or less on far networks.** The rest is the price of [frames that are final](bugs/W4-settled-frames-undone.md), and of the [cushion](cushion.md) that took the stalls away.

## What got worse

Rejoins are slower. In ms, as median / p99: `home` went from 612 / 963 to 932 / 1,485 (but 42 were needed, not 139), `crash` from 589 / 814 to 691 / 826, and `dropout` from 856 / 1,296 to 1,049 / 1,541.
The freeze at p99 on `loner` went from 50 ms to 233, and on `crash` from 67 to 100. [All but those of `crash` were traced later](returns.md).
