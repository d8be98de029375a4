# Spectators

A spectator had to trust only the roster, cost the racers nothing, and be one of hundreds. [docs/watching.md](../docs/watching.md) says what was built.

## What a feed carries

| option | why not, or why |
|---|---|
| The decided inputs, as GGRS sends them | Not built. It is a tenth of the bytes, but nothing can be checked until the next certificate, so anyone could show two false seconds and a relay could pass them on. |
| A ninth node with no seat, on the race's own datagrams | Not built. Every racer would know of it, and its reports would reach the scheduler. That is a way into the race for anyone. |
| **The claims, rulings and certificates**, as a stream of their own | Everything is checked as it comes, by the racers' own `History`, and whoever has checked it can pass it on. It takes 37 kbit/s for eight seats, headers included. |

Runs overlap, so the camera takes whichever claim reaches furthest four times a second, as a replay's writer does every two seconds. With the verdicts and a cushion of 45 frames, a
spectator is about a second behind.

A spectator has one way to recover. A claim that contradicts another, a strike behind the screen, a certificate that differs and a log that forks all
end in asking the next feed for a snapshot. Keeping a state to roll back to would have hidden a rare jump, for a second copy of the racers' hardest code.
None of these convicts the feed, which may have been misled itself. Only a bad signature or hash does.

## What carries it

The first plan was one HTTP request, since a browser can read that and TCP does the resending. It was dropped before it was written. A racer behind a router, or in a browser, can't be
reached so. And the kernel decides when TCP sends: a spectator who stops reading and starts again gets a burst on the racer's uplink. So the stream rides on datagrams, with 100 lines for gaps. QUIC would have
brought its own timers and its own pace, and is not to be had over a data channel.

## What a racer can spare

The scheduler knows how long the line will be busy. The feed gets half of what is left before the next beat, and nothing while a queue shows. The other design was a fixed
1,000 bytes in each beat, which is `MOST_SENT` in place of `spare_bytes` in `broadcast.rs`.

These are simulated races, in which the feed's bytes go through the scenario's uplink. Each racer has two spectators, or six *gluttons* who ask for everything again in every refresh. The figure is the mean of the worst
racer's stall in percent, with its standard error, over 16 races of the first two rows and 12 of the rest.

```sh
SCENARIO=scenarios/world.toml RACES=16 cargo test -p skidline-watch stall_beside -- --ignored --nocapture
```

| | nobody | spectators | gluttons | kbit/s to gluttons |
|---|---|---|---|---|
| `metro` | 0 | 0 | 0 | 289 |
| `world` | 0.35 ± 0.02 | 0.36 ± 0.03 | 0.36 ± 0.02 | 221 |
| `home` | 0.67 ± 0.15 | 0.68 ± 0.15 | 0.67 ± 0.15 | 276 |
| `more/thin-uplink` | 0.61 ± 0.04 | 0.60 ± 0.04 | 0.68 ± 0.04 | 198 |
| the same, with the fixed allowance | 0.61 ± 0.04 | 1.39 ± 0.08 | 10.0 ± 0.5 | 474 |

The price is the spectators'. Those of the thin seat were given no other feed, and starved: the sixteen stalled 6% on average, and with the fixed allowance not at all.

## Two hundred processes

`skidline race scenarios/NAME.toml --seed S --spectators 200`, with the same race beside it and no crowd. The spectators join all through the first half.

| | racers' stall, alone | with 200 | woken late, alone and with | ended with the result |
|---|---|---|---|---|
| `world`, 112 | 0.25% | 0.20% | 1.3, 1.4 ms | 200 |
| `world`, 114 | 0.53% | 0.39% | 5.5, 5.4 ms | 200 |
| `world`, 101 | 0.92% | 0.87% | 8.3, 9.3 ms | 200 |
| `metro`, 111 | 0.33% | 0.25% | 6.6, 6.0 ms | 200 |
| `metro`, 113 | 0.89% | 0.73% | 10, 8.7 ms | 200 |
| `metro`, 102 | 3.54% | 1.40% | 19, 14 ms | 200 |
| `dropout`, 103 | 2.80% | 1.84% | 10, 8.0 ms | 200 |

The machine was busy with other work, so in all rows but the first the stall is mostly its own. A crowd can't lower it, and why every pair leans that way is not known. The simulator's table is
the better measure. The median spectator saw its first frame after 0.2 s. On `dropout`, where a racer who feeds is killed, the worst stalled for 22% of what it watched.

## Wrong guesses

- A spectator gave up when no feed answered. In races of the fault search that ended with no result, spectators answered one another for ever. Only the link's own feeds now count, or a new frame.
- It gave up only once it had shown all that it had, and it didn't begin to show fewer frames than its cushion. The search found that too, and it has a test.
- Over WebRTC a spectator first set up a link, and then asked for a place. A racer can afford few of those, so forty processes took 18 s to get in below two racers. Asking by letter they take 4 s, and two hundred take 12 to 18,
  most of it waiting for the one racer who answers their link. All two hundred ended with the result, and neither racer stalled.
- The first try of that took 36 s, because a letter had to fit what one beat could spare. It is now paid from what several have left over.
- A feed that outlives its race doesn't mind the uplink, so the next race ends it. With bots that came so soon that half of a crowd missed the result. A player now waits up to 2 s between races.
- A feed stayed for 5 s after the result. On thin lines a node can linger longer than that with nothing to spare, and its feed then went just as it could have sent. The stay now begins when the node is done.
- A link named the roster's hash, which exists only once the race has begun, when its player has no hand free to share it. So there is a second kind, which names the player.

After those, 330 races of `WATCHED=A..B cargo test -p skidline-watch whatever_befalls`, with four spectators each, had none that lacked the result or accused an honest feed.

## A third of the idle time

With release on holders, greedy spectators cost a racer on 500 kbit/s one or two refreshes, in the first frames where that was traced. In twelve races each, a feed of half of the idle time stalled a racer in 4, a third in none, and a quarter in 2.
So it takes a third, which is 57 kbit/s there, for 71. A quarter was mostly fed twice as much, probably because the line then never shows that it is thin. So the margin is narrow, and the cause is not traced. A quarter for the first 3 s only was worse: 0.53%.
