# The matcher's wait

## The problem

Once [links opened quickly](links.md), most of the time between two races was the queue. The aim from the last frame to the next race's first is 3.0 s at half and 4.5 s at 90%, which leaves the queue about 0.95 and 2.4 s. Rivals must be as well matched as before.

`league world` could not show that wait. Its players came once, one by one, and had met nobody. Real ones come back eight at a time, and all eight have just met. So it now has `--players`, who race again and again and are rated by the league's own code.

## Options

Each cell is the wait at half / 90%, in s; the mean span of a race's true skills; and the pairs in a hundred that have met in their last eight races. Seeds from 1, which is what the choice was made on.

| | 24 new players, races of 5 s | 660 new | 660 settled | 12,400 in the world |
|---|---|---|---|---|
| as it was | 1.9 / 3.6; 19.1; 47 | 0.7 / 2.1; 18.4; 28 | 1.4 / 4.6; 10.3; 43 | 0.7 / 3.0; 9.3; 30 |
| a gap counts for less between uncertain ratings | 1.8 / 3.1; 20.6; 58 | 0.6 / 1.9; 20.7; 34 | the same | the same |
| 1 more is borne each second | 1.6 / 2.6; 21.1; 59 | 0.5 / 1.6; 19.5; 38 | 1.0 / 3.0; 11.7; 51 | 0.5 / 2.1; 10.4; 37 |
| that, and only 0.5 at once | 1.8 / 3.0; 20.6; 57 | 0.6 / 1.8; 18.9; 34 | 1.1 / 3.3; 11.6; 50 | 0.6 / 2.3; 10.0; 35 |
| more, by the square of the wait | 1.8 / 2.5; 21.3; 60 | 0.6 / 1.8; 19.3; 35 | 1.1 / 2.8; 12.4; 51 | 0.6 / 2.2; 10.8; 37 |
| more, while nobody comes | 1.2 / 2.7; 20.9; 64 | 0.6 / 1.8; 18.9; 36 | 1.3 / 3.7; 10.8; 49 | 0.6 / 2.6; 9.6; 34 |
| only a pair's first meeting costs | 1.6 / 3.5; 18.5; 48 | 0.6 / 1.8; 17.8; 31 | 0.8 / 3.5; 8.3; 58 | 0.5 / 2.6; 9.1; 36 |
| **meetings by their mean over the rivals** | 1.8 / 4.0; 19.6; 57 | 0.5 / 1.6; 17.7; 35 | 1.3 / 4.1; 8.5; 50 | 0.6 / 2.8; 8.8; 33 |
| that, at half the cost | 1.3 / 3.7; 19.7; 57 | 0.4 / 1.4; 17.9; 39 | 0.9 / 3.5; 7.9; 60 | 0.4 / 2.5; 8.8; 41 |
| that, at twice the cost | 1.6 / 4.5; 18.4; 40 | 0.7 / 2.0; 17.7; 27 | 1.7 / 5.0; 10.1; 36 | 0.8 / 3.2; 9.0; 23 |

The columns are `--no-relays --spread 0 --players 24 --race 5 --seconds 22 --runs 200`, `--no-relays --spread 0 --players 660 --seconds 200 --runs 8`, `--no-relays --players 660 --seconds 800 --runs 2` and `--players 12400 --seconds 260`.
The trials are in two patches: [of patience](data/matcher/patience.patch), and [of meetings](data/matcher/meetings.patch).

- **The wrong guess** was that ratings of a race or two say too little to wait for. They say a good deal: true skills were 12% further apart, for a tenth less waiting.
- **Every change of patience is a trade.** None waits less with rivals as even.
- **Meetings were the waste.** Players of like rating have all met. A race went by its worst pair of 28, so one pair that had met three times cost as much as 9 points of rating. The matcher waited, and then took unlike rivals.

**Chosen: the mean.** In leagues of 660 or more, the mean wait is 7 to 24% less, and races are 4 to 17% more even. The price is 3 to 7 more pairs in a hundred that have met lately. A duel, and a whole field that keeps meeting, wait as before.
Counting only the first meeting gains more among settled players, but 42% of their pairs are then from the very last race, against 30% with the mean and 24% before. And two who arrange to meet in duels would be kept apart no more than any others.

## What stands in the way

With real clients, [660 in a region](full-size.md#at-249-races) queued for 0.9 / 1.9 s, where they had 1.4 / 4.0 with relays as places of their own. So that gain is not the mean's alone. With 24, four runs had 0.45 to 0.48 s at half, and 2.1 to 5.4 at 90%.

**Among 24 players in a region the aim is missed in this world, and the mean is a little worse.** No option here reaches it, even with worse rivals. Races end one at a time, so the queue holds only the eight who have just raced. Either they race each other again, or they wait for another race to end.
With settled ratings and races of a minute, those 24 wait 10.5 / 20.5 s, for races that span 17 points. More by the square of the wait would make that 5.1 / 5.7 s, for 21 points, but costs large leagues a sixth of their evenness. A league that small might want it as a setting. That was not built.
