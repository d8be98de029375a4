# A race is one run, and not seven duels

## The problem

A new key raced seven settled players, and its uncertainty fell from 8.33 to 2.32 at once. First place scored 41.6, where they had 20.5, and last place −5.5. Weng and Lin's rule takes a race of eight for seven independent duels, and adds them up.
The score is meant to be a floor, so the aim is that it is above the true skill at most 2% of the time, from the first race on. In simulated seasons it was, for up to 46% of the players at once.

## The rule

A player's *run* is its skill and one race's luck, of 3.5 points. Given the run, its pairs are independent: each has a logistic chance, from the gap to that rival's rating and the spread of that rival's run. `rating/skill.rs` weighs 21 runs
by how well they explain all the pairs, and moves the rating by the share of the run's spread that is the player's own uncertainty. A seat needs only its own pairs, so a partial order is rated like any other. A team's run is the mean of its members'.

Four things are added to that, each for a season that went wrong without it.

| | without it |
|---|---|
| A rival is taken to be 2% nearer the middle | Among like ratings nothing holds the ladder's scale, and luck stretches it for ever: 20% above after 600 races. With 1.5 or 3%, 0.7% or less. |
| A race among equally doubtful players moves a rating by a quarter of what it says, and a variance by 8% | A new league that matches closely spreads its ratings as wide as the prior, whatever the skills are: 14 to 20% above if those have a spread of 3 or 4. |
| That rises to all of it as the rivals are surer than the player | Newcomers took a hundred races to settle, and the board ranked them by age: 78% of pairs in order, where the old rule had 93. With it, 92. |
| A settled uncertainty is 3, and not 1.5 | 5 to 8% above in a league of very narrow or very wide skills. |

## What was tried

Most scores in a hundred that were above the skill at once, in 100 races, with normal skills of spread 7 and luck of 4.

| rule | 2 seats, like ratings | 8, like | 2, any rivals | 8, any | pairs in order after 10 races of 8, % |
|---|--:|--:|--:|--:|--:|
| Weng and Lin's, summed | 5.7 | 37.8 | 12.3 | 28.3 | 92.4 |
| the same, over the root of the rivals | 5.7 | 20.5 | 12.3 | 22.1 | 90.7 |
| the same, averaged | 5.7 | 0.0 | 12.3 | 10.8 | 89.8 |
| one run, with nothing added | 1.5 | 1.7 | 0.3 | 0.2 | 93.2 |
| and noise of 0.3 or 0.5 a race, on a flatter curve | 0.8, 1.5 | 3.2, 3.8 | 0.2, 0.1 | 0.3, 0.1 | 92.9 |

The library's rule fails even in duels, since its curve is too flat for its own luck, and so stretches every gap. TrueSkill takes a race as one run too, but needs a whole order, and was not tried.

**A wrong guess.** The first numbers were chosen on normal skills and luck, and were then held against six other worlds. One had 4.1% above, since its luck was smaller than the rule's, and one ranked badly, as in the third row above.
The numbers were chosen again with those in view, so five more worlds were written, and run once with the numbers fixed.

## Figures

`cargo test -p skidline-league --lib seasons` prints all 55 seasons: eleven worlds with 2, 3, 5, 8 and 12 seats, of 1,320 players and 250 races. These are the five worlds that nothing was tuned to. Each cell is before, and then now.

| world | most above, % | 8 seats: pairs in order after 3 races, % | 10 | 30 | 250 | 2 seats: 10 | 250 |
|---|---|---|---|---|---|---|---|
| a tail of weak players, streaks of luck | 41.4, **0.3** | 82.0, 81.5 | 89.1, 87.7 | 93.3, 91.5 | 94.2, 93.1 | 81.7, 81.5 | 95.6, 93.8 |
| three classes | 44.7, **0.0** | 86.5, 85.4 | 91.9, 90.2 | 94.7, 93.1 | 95.7, 94.7 | 87.1, 85.8 | 93.6, 94.1 |
| nearly equal players | 42.9, **0.0** | 75.0, 76.0 | 84.0, 83.4 | 90.1, 88.4 | 93.0, 90.5 | 77.7, 77.4 | 94.3, 90.8 |
| a crowd that comes and goes | 33.8, **0.2** | 86.9, 85.8 | 90.9, 90.6 | 90.9, 90.9 | 91.1, 90.7 | 82.8, 83.1 | 82.9, 81.5 |
| steady players, loosely matched | 45.5, **0.7** | 88.3, 87.8 | 93.2, 92.0 | 94.9, 94.3 | 95.0, 94.6 | 87.0, 85.9 | 88.7, 91.3 |

In the other six, at most 0.4% were above.

## What it costs

The board is a little less true: about 1 pair in a hundred as a rule, and 3.9 at worst, since a settled rating moves more for the width of its ladder. Where skills wander it is up to 4.2 better. The test first asked for no loss over 2,
which 11 seasons missed, and it now holds the loss under 5.

Places say only how skill compares with luck. So "true skill" has a meaning only while a game's luck is near the rule's, and these worlds have 2.5 to 7.

Stored ratings are kept as they are, though the old rule spread them too wide. They draw in as their players race. A stored uncertainty below 3 rises by 0.01 a race, which takes 4.5 off a settled score over 150 races, so a player who
has stopped racing keeps that much of a lead. A race that is rated anew in the same order keeps the changes that the old rule gave it.
