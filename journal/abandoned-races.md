# Rating an abandoned race

**The fine that this page describes is gone**, since it fell on players who had stayed ([L13](bugs/L13-fined-for-outwaiting-a-pause.md)). The league's rule is now the column "as it stood",
and `season` has only that and "not counted", for the first three kinds of quitter. The rest is kept as the record of what was tried.

## The problem

Half of the seats can always deny a result. What is left is a certificate of the standings, a few seconds old, and each seat's word on who went
silent. Four quitters can hand in records that mirror the honest four's exactly. The rule must make quitting a loss without knowing who quit.

## The season

`skidline league season` rates 4,096 players for 300 races each, with the league's own `rating` module. A race is a random walk round each player's skill,
with 30 checkpoints. In one race in ten a player spins, and knows it a checkpoint before any certificate does. One player in 32 is a quitter.
Three more are its friends, and get into all its races, as if matching had failed to part them. One more is honest and watched, and meets a quitter in a tenth of
its races. Each season is run again with the same luck and everyone racing on. Figures are places in a hundred gained on the leaderboard, over the last quarter.

## What a quitter gains under each rule

`--seed 11`, with `--rule ignore`, `standings` and `league`.

| quits with | when | not counted | as it stood | as it stood, and fined |
|---|---|--:|--:|--:|
| nobody, of eight | losing | −6.8 | −6.8 | −6.8 |
| | barely ahead | −27.5 | −27.5 | −27.5 |
| nobody, in a duel | losing | **+38.1** | −2.5 | −44.4 |
| | barely ahead | −0.5 | **+5.2** | −14.0 |
| | at a spin | **+3.1** | **+3.0** | −11.3 |
| | at a spin, only while leading | **+1.5** | **+3.1** | −3.4 |
| three friends | losing | **+24.5** | −0.9 | −42.8 |
| | barely ahead | −3.7 | **+4.7** | −39.2 |
| | at a spin | **+2.9** | **+3.0** | −13.6 |
| | at a spin, only while leading | **+0.9** | **+1.3** | −2.4 |
| three friends who stay in touch and stop voting | barely ahead | −3.7 | **+4.7** | −38.9 |
| | at a spin, only while leading | **+0.9** | **+1.3** | −1.3 |
| three strangers with clean records, new each time | barely ahead | −4.2 | **+5.0** | −37.3 |
| | at a spin, only while leading | **+0.9** | **+1.4** | −1.1 |

One seat of eight denies no result, and is simply ranked last. Standings alone stop the loser, but pay whoever knows more than the certificate.
The friends lose as much as the quitter. The command prints all twenty cases, and fails if a quitter gains or the watched player loses more than 3.

## What it costs the honest

With the league's rule the watched player ends between −0.1 and +0.5 among the honest, in duels and against friends. On the whole board it ends up to 6.2 *higher*,
because the eighth of all players who quit fall past it. Against bribed strangers it gains up to 10, since there everyone else is fined now and then.
With `--meets 0.25 --seed 12`, up to 12% of its races are really abandoned, and it loses 0.5 at most. In a season of only 20 races (`--races 20 --players 16384 --seed 13`) it loses 1.8 at most, in duels, and
the best that a quitter does is +0.2, which is within chance.

## The design that lost

At first the penalty came out of the rating: the blamed lost twice what last place costs. That is commit `a1d842f`. No quitter gained in a long season. But an honest player with 12% of
its races abandoned lost **9.7** places against friends, and 6.2 in duels. I had expected wrong blame to be the cost, and in duels it was. Against friends it was that a punished quitter is a good player
with a low rating, who is then matched with weak players and beats them. So the rating now says only how well someone drives, and the fine is a number of its own that only the leaderboard sees.

Then the blame, with 2,048 players and `--meets 0.3`. This is the watched player's worst case:

| | duels | friends who stop voting |
|---|--:|--:|
| a side is as likely as the product of the others' suspicions | −2.3 | −6.7 |
| of their squares | −0.4 | −2.5 |
| and being there without blame adds a quarter as much suspicion, not half | −0.4 | −0.9 |

The size of the fine matters most in duels, in a season of 20 races. In proportion to the number of rivals, a quitter gained 1.6. The same for any number, the honest lost 7.8. It goes by the root.

The first draft looked for two sides in the records. Quitters who disown one another, or who stay in touch and only stop voting, have no side. Summing over every set of seats that could be the innocent one covers all of
those with one rule, and is 256 sets at most.

## What it can't do

- A race that breaks off through nobody's fault, as in a partition or a divergence of the game, still fines its players, by about half each, unless
  enough of them [own up](bugs/L13-fined-for-outwaiting-a-pause.md) to a pause or a crash.
- A player with a long clean record can frame a new key in a duel, a few times, until its own suspicion has grown. The new key is still rated as it stood.
- A friend with a throwaway key can void a race while its patron leads, and only the friend is fined. Accounts are the answer to that, and the season has no voids.
- A game that gives no `Game::standings` leaves nothing to rate, so only the fine deters.
- The signed inputs since the last certificate would show the spin, but only to a service that runs the game. This one knows no game.
- The season is a model. Its constants were tuned on it, on other seeds than these, and no real players have tried it.
