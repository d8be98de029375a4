# Near races

## The problem

The client measured nothing, and the league named nowhere to measure to. So by default a race was drawn from the whole world: in `skidline league world`, its worst pair was 138 ms apart at the median, and one race in seven had its halves an ocean apart.
The aim, at 25 races a second, is under 55 ms at p90, with a wait under 6 s at p99.

## The design

- **Players time the league's relays**, since those are where a studio has machines anyway, and answer STUN with no login. It is done before each race, so a dead relay drops out of the calls at once, and the league need not watch them.
- **A pair's delay is that through the best relay that both reach.** That errs high, which is the safe side for the ceiling of 110 ms and for the input delay. Two neighbours who are far from any relay seem far apart.
- **Home first.** For 5 s a player picks only among those who are nearest to the same relay.
- **The call's input delay is the game's to apply.** `join` does. `BlockingClient` only passes it on, since a rejoin must have the same `Config`, and an older game would not know to keep it.
- **One login for a race**, since a call is one signed text. A relay's quota for a user is then that of eight seats.

## Options

200 s at 25 races a second, at the hours 3, 11 and 19, on seed 1.

| a cost of 1 for each | at home for | 1 more is borne each | worst delay at p90, ms | wait at p99, s | ratings' spread at p50 |
|--:|--:|--:|---|---|--:|
| 20 ms | 6 s | 2 s | 55.0, 50.4, 53.1 | 5.7, 5.5, 5.6 | 4.4 |
| 20 ms | 4 s | 2 s | 58.7, 57.6, 61.4 | 4.1, 4.1, 4.1 | 4.4 |
| 10 ms | 3 s | 1 s | 54.8, 52.2, 56.3 | 3.3, 3.3, 3.3 | 5.9 |
| 10 ms | 5 s | 1.5 s | 52.3, 49.5, 52.9 | 5.0, 5.0, 5.0 | 5.2 |
| 10 ms | 4.5 s | 2 s | 53.0, 50.9, 54.2 | 5.0, 5.0, 5.0 | 4.8 |

Chosen: 10 ms, 5 s and 2 s, which leaves the rule for ratings as it was. On four seeds and hours that were not tuned to, p90 was 50.9, 51.3, 53.5 and 51.9 ms, and the wait 5.1 to 5.2 s. The margin is thin, and the world is a guess.
Nearness is paid for in rivals: a race's ratings span 4.7 points, where they spanned 2.6.

## Four against four

A race must have a seat with a quorum on its own side. The first measure of an ocean was what is left of a pair's delay once each has reached its nearest relay. That left 16 split races in 11,000, most likely of cities whose ocean is on the way to that relay.
The most by which one player is further from any relay than the other is a lower bound on their distance, and with that at 30 ms none is left.
