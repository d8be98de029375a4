# Places, and not relays

## The problem

A league could list 64 relays, since every player timed every one before every race. That stops at 16,000 races. In a run on 139 machines the timing took 245 ms a race, one bad timing ended 24 players' wait,
122 more were not called in 70 s on the strength of one, and relays of one city had from 10 to 84 races, by differences of a millisecond.

## The design

- **Relays with one name are a place.** A greeting names two of each, drawn from those that are alive.
- **Timings are kept by the client.** Only the first is waited for. The next begins in the background after five minutes, or after 1, 2, 4 s and so on of a wait, and the lower of the last two counts.
  `too_far` only holds a player up, until three more timings have agreed.
- **A player asks for its own two relays**, about twice an hour, since it needs an address before it has a call. That is 670 requests a second at 1.2 million players, with no database. A login in the greeting would have saved a request at launch, but would go round the studio's accounts.
- **Each copy probes each relay that shares a place** every 5 s, since players no longer do: 360 datagrams a second for 600. If a whole place is silent it is given out as before.

A first version left out a relay that was down, even if only one was left. A player kept that one for half an hour, and `.ci/stack`'s faults lost a race when it died, long after the other was back. Now there are always two.

## Who gets which relay

`pools/tests.rs`: 600 relays in 12 places, eight copies that share nothing, up to 300 players a relay, who stay for 40 minutes on average. Thirty relays die for 31 minutes and return. Seed 1 only.

| least and most, against an even load | at first | 30 are dead | back for 20 minutes | 30 | 40 |
|---|---|---|---|---|---|
| the least given, remembered for 30 minutes | 0.89, 1.10 | 0.89, 1.09 | 0.90, **1.35** | | |
| **the same, for 5** | 0.89, 1.12 | 0.88, 1.11 | 0.80, 1.09 | 0.89, 1.17 | 0.91, 1.11 |

The wrong guess was that a count which fades as slowly as players ask again *is* the load. A relay that returns is filled to that count at once with new players, who all stay longer than the count does, and is then topped up.
With a short memory the copies even out the *rate* of requests, and the load follows.

Not built: a hash of the key needs no state, but has the noise of a draw, which is 1.3 with 70 players a relay. Asking coturn for its true load needs its console or Prometheus opened to every copy.
Load is even within a place. Between places it is the operator's to match pools to players: a full relay is named by the player as unusable, and it then gets another.

At 150,000 races, 1.2 million players hold [1.4 to 2.0 million addresses](turn.md#a-second-address-only-when-a-link-needs-it), which is 350 to 510 relays of 4,000. No real run had more than five relays.
