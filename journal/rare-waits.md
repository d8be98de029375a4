# A cushion that goes by rare waits

The cushion went by shares of the last 120 frames' waits. On one continent it was a whole frame where none was needed (lag 7.5), and across the world it was too short (stall 0.21%).
A stall is a rare wait, and no share of the usual ones. All figures are simulated, on 60 Hz displays unless they are the population's. Lag is in frames, and stall in per cent.

## What was built

1. **Peaks.** The cushion goes by the longest wait of each half second, and rises to what has come twice in a minute. After a stall a display stays behind, and eases back.
2. **A lone far seat signs sooner.** On `friend` the mean lag is 7.0, for 8.6. The far player's own is 14, for 12.3.
3. **A spiky line signs 3 frames sooner** among near peers, and jurors leave time for the words in its deadline. Two spiky races of the last five start the next that way.

A first trial of these three gave, in 16 races each (lag / stall):

| | metro | world | edge | jitter | home | poor-wifi | dropout |
|---|---|---|---|---|---|---|---|
| before | 7.5 / 0.03 | 11.6 / 0.21 | 16.0 / 0.03 | 13.8 / 0.44 | 7.5 / 0.85 | its owner 13.5 / 3.79 | 11.7 / 0.90 |
| the trial | 6.1 / 0.03 | 12.3 / 0.03 | 16.2 / 0.03 | 15.0 / 0.05 | 7.2 / 0.46 | 19 / 1.13 | 13.2 / 0.51 |

[The figures](../docs/figures.md) have what was kept.

## The tail of lag

That trial bought stall with too much lag. These are 160 races of the population, of 60 s, on the seed that was used for tuning. *Wired* players have no fault of their own.

| | mean lag: all, wired | p99 lag: all, wired | mean stall: all, wired | inputs lost by each |
|---|---|---|---|--:|
| before | 7.99, 7.91 | 13.0, 12.0 | 0.87, 0.40 | 8.3 |
| the trial: 25 ms for rare waits, and a seat's own spikes in full | 8.22, 7.35 | 15.9, 14.0 | 0.72, 0.29 | 7.2 |
| 12 ms, and nothing for its own | 7.83, 7.13 | 14.0, 13.9 | 0.79, 0.32 | 7.2 |
| 25 ms, nothing for its own, and no staying behind | 8.03, 7.30 | 14.0, 13.0 | 0.85, 0.36 | 7.2 |
| **16 ms, and rare waits only while cushion and extra delay are under 110 ms** | 7.93, 7.19 | 14.0, 13.0 | 0.78, 0.32 | 7.3 |
| that, but spiky lines don't sign sooner | 7.58, 7.23 | 14.0, 13.0 | 0.85, 0.39 | 7.8 |
| that, with poor Wi-Fi and cellular lines known from the start | 7.99, 7.11 | 14.0, 13.0 | 0.58, 0.26 | 6.9 |

The last frame of the wired players' p99 is the worldwide races. There the farthest seats need 13 for a stall under 0.1%, and had 12.

On a seed that was not used for tuning, the finished rules gave this in 120 races:

| | mean lag: all, wired | p99 lag: all, wired, 30 Hz | mean stall: all, wired | wired stall at p99 | inputs lost by each |
|---|---|---|---|--:|--:|
| before | 8.10, 7.87 | 15, 13, 16 | 0.78, 0.33 | 1.72 | 6.9 |
| after, with no line known from earlier races | 8.09, 7.18 | 15, 13, 16 | 0.58, 0.26 | 1.09 | 6.6 |

Poor Wi-Fi and cellular players pay for it: their mean lag is 10.6, for 8.9, and their stall 1.29, for 1.77.

## What the tests found

| what went wrong | the mend |
|---|---|
| The model: two liars of five made a good line take 10 frames, as a loner | It goes by the lower middle way, and most jurors must each find nearly all the rest near. Liars can still seem far to a seat that has at most one honest neighbour, so the model allows that seat its true distance less 3 frames |
| With all seats 125 ms apart, all were loners in the countdown. Their short deadlines then kept them so, and good lines lost inputs in 12 races of 20 | No delay before there are marks, and a deadline counts with its seat's extra delay |
| Among three, spikes of both rivals passed for a seat's own, and cost it 3 frames for good | It takes four jurors to tell |
| Waits that rose and stayed were followed only when they were half of 20 s. Three beggars cost 6.9% of stall, for 4.6 | What lasts for three peaks is covered up to 110 ms, and for six in full: 2.3% |
| One long wait in the countdown cost 0.6 frames for a minute | The first peaks count as no longer than the next |
| A lag switch that acts once a second cost 4.2%, for 1.7, and was never benched | A wait that comes in four of twelve half seconds is covered, up to a few frames. On a display that took `more/lag-switch` from 1.34 to 1.04%, for 0.99 before |
| A game that comes when asked froze for 48 ms while a snapshot was served | It keeps its 7.2 ms where inputs have little time to spare, as before |
| A restarted seat on a far network was slow to take the delay of its probation | A new process works out its streams' ages in every fifth beat, not every thirtieth |
| A seat on a far and jittery network stayed out, since its links at their best were within the allowance | A seat that is out goes by its usual round trips. In that race it is back in 1.5 s |
| A seat whose only neighbour restarted took itself for a loner for half a second, in 9 races of 60 | A member whose link is new counts as near: 0 of 60 |

## Wrong guesses

- A loner that signed 1 or 2 frames less soon had the same lag itself, and the others had 0.1 and 0.9 more.
- To leave out the first peaks altogether let one spike be the median of the few that were left.
- A longer cushion did nothing for the beggars' stall. It was the time that it took to get there.
- A cushion of 250 ms kept suspended seats out, since `keeps_up` allows 14 frames.

## On the whole population

800 races of `skidline population --seed 1`, which none of this was tuned on. Version 4's rules, and then all of version 5 with this cushion.

| players | mean lag | lag at p99 | mean stall, % | stall at p99 | frozen for over 250 ms, % | put out, % | inputs lost by each |
|---|--:|--:|--:|--:|--:|--:|--:|
| everyone | 7.98 → 7.89 | 13.99 → 14.96 | 0.65 → 0.48 | 5.79 → 4.65 | 11.18 → 10.55 | 2.83 → 2.63 | 8.48 → 8.70 |
| wired | 7.81 → 7.08 | 11.97 → 12.95 | 0.32 → 0.24 | 1.79 → 1.27 | 4.54 → 4.20 | 0.00 → 0.00 | 0.00 → 0.00 |
| wifi | 7.86 → 7.56 | 12.97 → 12.99 | 0.56 → 0.43 | 5.13 → 4.59 | 7.50 → 7.22 | 2.69 → 2.41 | 6.52 → 6.82 |
| poor-wifi | 8.82 → 10.43 | 17.95 → 17.97 | 1.41 → 0.96 | 7.07 → 5.89 | 31.36 → 28.85 | 7.53 → 6.99 | 20.87 → 19.82 |
| cellular | 8.11 → 9.63 | 16.00 → 16.97 | 0.95 → 0.73 | 3.17 → 2.45 | 28.93 → 27.82 | 1.65 → 1.65 | 18.00 → 16.96 |
| thin | 7.87 → 7.32 | 12.99 → 13.99 | 0.64 → 0.52 | 7.92 → 6.71 | 9.81 → 9.43 | 2.26 → 3.02 | 8.25 → 9.36 |
| 30-hz | 8.88 → 9.51 | 15.99 → 17.97 | 0.46 → 0.37 | 2.64 → 2.57 | 12.20 → 11.60 | 3.40 → 3.00 | 9.29 → 9.17 |

So the tail of lag is not all taken back: a frame at p99 for wired players, and two for 30 Hz displays. Poor lines pay 1.5 frames for a quarter to a third less stall.
Ten of the smoothness gate's limits on lag rose, by up to 1.1 frames on far or poor networks, each beside a lower limit on stall. Its limit on `poor-wifi`'s median stall was first set to 1.8% from 14 races.
A hundred gave 1.82, so it is 2.3, where version 4 had 4.3.

## With release on holders

A calm frame now stands a crossing sooner, so the cushion is shorter. But a frame with a drop still waits for words. On `blips-world` the nearest seats then stalled 4 or 5 refreshes for a drop that had cost them 1.
These are the bystanders' median stall and the mean lag, in ten races each on seed 7.

| | `blips-world` | `home` | `dropout` | `poor-wifi-world` | `two-crashes-metro` |
|---|---|---|---|---|---|
| on words (100 races, seed 1) | 0.90, 12.7 | 0.31, 7.0 | 0.59, 12.7 | 0.45, 14.1 | |
| on holders | 1.63, 11.7 | 0.28, 6.8 | 0.85, 11.8 | 0.81, 13.3 | 1.16, 7.4 |
| that, and rare waits covered up to 45 ms, for 16 | 1.29, 12.7 | 0.25, 7.8 | | | |
| **on holders, and a stall leaves the screen up to six frames behind, for three** | 1.29, 12.2 | 0.28, 6.8 | 0.67, 11.9 | 0.64, 13.5 | 0.97, 7.4 |

In 100 races of the population (seed 77) the last row took the wired players' stall at p99 from 1.45 to 1.03%, and everyone's share of freezes from 9.2 to 8.4%, for 0.05 frames of lag.
So across the world, bystanders of a bad line have 0.5 to 0.8 frames less lag than on words, and up to two fifths more stall.

A wrong guess was that the node's longer sleep caused it: without that, `blips-world` stalled 1.63% too. Not tried: a cushion that goes by the words while a rival keeps dropping out.

The first cushion goes only by the last half second of the countdown. A rival's spike there now ends in drops at the longest deadlines, and in race 12 of `smooth`'s wireless networks every screen began 13 frames late.
That hid most of a freeze, and the gate saw it as a pace of 60.33. So those waits count as no longer than the second longest round trip. That race's bystanders then stall 0.63%, for 0.46.
