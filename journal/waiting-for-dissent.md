# Two liars and five of eight

**The problem.** Two quorums of five share two seats. So two friends could give each honest trio a ruling of its own, sign with both, and get two valid results.
`scenarios/findings/both-metro.toml` did so in 39 races of 40 at `75363f0`, on a healthy network. Two friends in one race are the ordinary case of cheating.

**Choice: keep five of eight, and let nobody decide while a dissent may still be on its way.** The rules are in `docs/rules.md`, and the argument in
`docs/argument.md`. The same wait guards certificates.

| option | against | |
|---|---|---|
| a quorum of six | three liars, on any network | three dropouts end the race, and those are far more common |
| precommit at once on six prevotes | | forks in a timed model with three liars: the sixth can be a liar too |
| always wait 2D before a precommit | a minority, in time | 1.5 s more for every ruling, and so for every result and every strike |
| wait only while two members doubt | a minority, in time | nothing in a calm race but the slowest prevote but one. **Chosen** |

The first two were judged on a model before any of this was built, and the third by arithmetic. `crates/model` now runs the real code, and has a mutant for each rule ([model-check.md](model-check.md)).

## What it costs

On 60 Hz displays, 40 races of `scenarios/findings/two-crashes-*.toml`, median:

| | `75363f0` | now |
|---|---|---|
| wait for the result, one continent | 183 ms | 191 ms |
| the same, across the world | 397 ms | 463 ms |

- **An honest split costs D.** A peer changes its mind only 750 ms into the next round. Two seats that restart in the same instant can split the vote on whom to admit first. The
  worst such rejoin went from 0.8 to 1.5 s on one continent. The median did not move.
- **Two liars who don't vote** add 1.5 s to each ruling. So no ruling that they can cause at will may pile up before the finish. A backlog of decisions goes into one `Record`. We could
  have recorded only removals instead, and let suspensions travel with the snapshot. But a seat that is refused gets no snapshot, and must still be told every ruling in order.

## Passing on a polka

The argument wants a polka passed on at once. That is 390 bytes to each of seven peers, or 22 ms of the uplink, just when everyone is waiting for precommits. It now goes Δ/3 after it is
seen, and that counts toward Δ. On one continent the ruling is made by then, and it never goes.

The first version restarted that wait whenever a higher polka replaced the last. Liars who showed a peer three polkas, 124 ms apart, kept all three from leaving it. An unsent message now hands its wait on to
whatever replaces it.

## Wrong guesses

- **That only liars and the dead would doubt.** A restarted process is admitted before it has caught up, and until then is in touch and silent. With one restart a second across the world, two always were, each admission took 1.5 s, and
  3 races of 24 ran out of voters (`restarts-world.toml`). A report now says whether its sender may vote, and one that may not is counted as still restarting. 48 of 48 then had a result.
- **That any vote on a checkpoint's frame shows that its signer can't strike before it.** Not if it was cast after a strike that this peer has yet to hear of, nor if it follows other inputs. The first let three liars have a void
  certificate reported in 5 races of 10 (`undo.toml`). The adversary's twins found the second.
- **That a peer which is offered a certificate would have its votes.** A new process declines votes on frames that it thinks are far ahead, so it took every signer for a doubter. Meanwhile four offers had come, and it was about to load the starting state.
- **That another's word could show a suspended seat to be alive.** It would, but then one liar could keep an absent friend's seat for ever. So the seat signs a `Presence`. The first of those had no frame in it, and one that
  was passed on 8 s late kept a dead seat from being removed.

**The wait for the result.** Waiting for all but one prevote made the result a whole crossing later in 15% of races on `edge`: 610 / 752 ms at the median and worst of 60, against 590 / 605. We first
took that for the price of the design. It was lost votes on the last frame, which went only once in a round trip. A quorum had never needed them all, and now two such losses held up two prevotes. They are now repeated in
the next beat like any ballot, and the wait is 608 / 614 ms in 100 races.
