# An adversary that is not a script

The fault search missed the worst attacks on the first design, because its liars were scripts that neither chose their
audience nor combined tricks. `docs/adversary.md` describes what was built instead. It takes from Twins that a liar needs
little more than an honest session and two faces, and from ByzzFuzz that a small change to one field gets past the checks
that stop random bytes.

## The four new lies, on the first design

`skidline sim scenarios/findings/NAME.toml --races 20`, with the library of `503df00`. The checker of that time said that
every promise held in all of them.

| scenario | stall %, median / worst | freeze ms, median / worst | also |
|---|---|---|---|
| `bursts-metro` | 34 / 38 | 238 / 268 | |
| `peek-metro` | 4.1 / 6.0 | 250 / 267 | a median lag of 10.6 in one race; in the rest it was suspended again and again |
| `scapegoat-metro` | 4.9 / 6.9 | 570 / 1,409 | 11.3% of the steady seats' inputs did not count, which is 79% of one seat's |
| `scapegoat-world` | 5.9 / 9.1 | 588 / 1,560 | the same |
| `stonewall-metro` | 13 / 26 | 8,253 / 8,599 | |
| `stonewall-world` | 14 / 19 | 8,877 / 8,894 | |
| `ambush-world` | 64 / 67 | 9,175 / 9,219 | 0.04% of the steady seats' inputs did not count |

The last three are milder than the attacks that they stand for, which denied the result or had honest seats ranked last.
Those picked the next four leaders at each height and timed a last vote, while `tease` has one fixed audience.

`peek` and `burst` hold back inputs that the liar's session has signed, which nobody else can tell from signing late. So
`peek` costs the others what a real one would, but makes no use of what it reads.

## The search, on the first design

At `ecc8568`, whose library is that of `503df00`: `skidline search --adversary --races 8000 --seed 1`. It ran 30 races a
second on ten cores.

- It **benched a rival** in race 61, and in 172 races in all. Race 853 needs two rules on `world`: bunch the liar's inputs
  every 422 ms for three seats, and every 235 ms for all. Then 5.2% of the steady seats' inputs did not count.
- It denied no result, but its worst freeze grew from 3.0 s after 2,000 races to 16.9 s after 8,000.
- The worst stall was 30% on `metro` and 60% on `world`, and the worst median lag 11.1 and 12.3.
- 363 races were void, with the liar named.
