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

## Twins

That search missed every attack that two keys could make on the log, in any number of races. It bent the messages of one honest
process, and such a process follows one side of a fork. It will never work out the checkpoints, the votes and the signature that
the other side wants. So now each key runs several whole sessions, as in Twins (Bano and others, 2020), and they work those out
by themselves.

**Twins alone would only void the race.** In Twins a node says nothing between votes. Here it signs a mark in every frame, and two
that see different things sign different marks. There were two ways round that.

- Let each twin sign as it likes, and swap its claims for the first twin's on the way out. Its own roll would then differ from
  everyone's, and so would all that it votes for. This was not built.
- Let whichever comes to a frame first sign it, and hand that claim to the rest as if it had been relayed. The sessions need no
  switch, and a twin that is stuck doesn't stop the stream. This is what was built. It can still fork by accident, when two twins
  begin a new term each within one tick, and that merely costs the search a race.

**The honest halves must hear each other late.** Two keys with one half each, from 2 s on, broke nothing in 16 races on `metro`.
With 280 ms more between the halves, 4 of 16 broke a promise. So a scene may slow the links between its parts, up to what is
timely. That is an ordinary `delay` fault, so that the checker knows of it.

**A forked log is not yet two results.** The first version found 8 forked logs in 1,000 races, and no two results. In those that were looked at,
one side made a ruling more than the other, and both then signed the same statement. Breeding from the breaches was not enough either: one
void race took over, and gave 22 forked logs and nothing more in 500 races. What worked was to have the promises that a race broke
be part of its niche, with fewer rules to a scene and more scenes that last to the end. A fork after which the states differ is then kept for itself.

With the search that `f97ddbe` added, and the library and checker of `75363f0`, `skidline search --adversary --liars 2 --races 600 --seed S`:

| seed | first race with two results | races with two results | with a forked log and no more |
|--:|--:|--:|--:|
| 1 | 11 | 34 | 16 |
| 2 | 93 | 44 | 3 |
| 3, in 1,000 races | 125 | 22 | 114 |
| 4 | 89 | 62 | 8 |
| 5 | 131 | 4 | 58 |

No gene knows of cuts or voids. In race 274 of seed 3 it had one stream cut at two frames, and got two finishes with different winners.
It also forked the log with one key of three. `crates/lab/tests/liars/found/` keeps those.

### What it found in halts, strikes and the new agreement

- **Two certificates for one frame**, within 250 races with any number of keys. The liars forked their inputs just before a checkpoint,
  and voted with both halves. A certificate was doubted only by those who had yet to vote on its frame, so a vote for the rival cleared the
  doubt. Now a vote after other inputs doubts, and once a proof has come no wait settles that.
- **Different rulings in a void race.** Peers told their games of the decisions before the frame of the proof, but a proof need not be
  of the first frame that forked. Now they stop at the last certificate of their own state.
- **A halt that burned CPU.** Some races of 8 s took 21 core-seconds, since `History::sure` counted thirty frames afresh several times
  for each datagram. No check noticed: the search was merely slow. It is now remembered during a stall, and those races take 2.
- **No result**, with one, two and three keys. A strike undid frames of a seat that went on racing. That seat stopped signing, and waited to be
  suspended before it loaded. The liars then left, so naming it took its own complaint. Now it loads after 2 s of standstill.

### Whether it would notice a weaker agreement

Each is 300 races of seed 1, with one rule of the agreement weakened by hand.

| weakened | keys | first race with two results |
|---|--:|--:|
| a doubted polka is precommitted at once | 2; 3 of eight | 95; 95 |
| it is precommitted after D / 4, and not 2D | 3 of eight | 164 |
| there is no lock | 3 of eight | none |

So it tests the first rounds well, and later ones hardly at all. Those rest on the model check.
