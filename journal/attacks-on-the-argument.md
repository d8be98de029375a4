# Attacks on the argument

A reader who had written none of it went through [the argument](../docs/argument.md) step by step, and then through the code, looking for
an assumption that the code doesn't keep. No step of the agreement's own reasoning broke. Seven things did, all where the argument says "it is passed on", "all come
to hold it" or "nobody gives up", and the code has an exception. The searches and the model check had missed them all: the first needs liars that time four messages to
within 90 ms, and the rest lie in code that the model leaves out.

All are mended. Their tests are in `crates/sync/src/node/tests/argument.rs` and `crates/lab/tests/liars/seams.rs`, and each failed before its mend.

The mends of 5, 6 and 7 were in `0448547`, and were taken out for a while. With them the kept race `flood-crawl-three` crawled on until the simulator's time limit: flooded peers that are
struck and resumed settle a frame now and then, and so never gave up. All three are back, now that [a crawl is given up](giving-up.md).

## What broke

| | step | what three keys did | shown by | the mend |
|---|---|---|---|---|
| 1 | *A decision stays* | **Two valid results**, on links of 200 ms with no loss | five whole nodes and a script | A member that reports a longer log doubts, whether or not it has a vote |
| 2 | *The finish is not put off* | **No result** | `queue-at-the-finish`: 2 of 2 races, and now 0 of 3 | Once the race is over, a record goes before an admission |
| 3 | *Every stall ends* | **No result** | `resume-apart`: 3 of 3, and now 0 of 3 | While frames stand still a peer asks for every suspended stream |
| 4 | "All come to hold it" | Kept a halt from a peer for as long as they liked | one node | Each link has its own turn at a message's place |
| 5 | the same | Gave one peer a claim that another can't take | one node | A claim is taken if it has the first frame that is needed |
| 6 | "Has to be vouched for" | One strike and one resumption for each frame | the roll alone | A `Resume` ends a penalty |
| 7 | *The finish is not put off* | Used up the patience on an open window | one node | That window's frames count as progress |

**1. A peer with a result stopped doubting.** Three rules met, each harmless alone. A polka waits 125 ms before it is passed on, and is dropped when its
height is decided. The entry then waits for a round trip, since the others will most likely reach it by themselves. And a peer whose race has ended reports that it has
no vote, which was added so that restarted processes hold up nothing. So the liars complete a polka at two peers just before those hear that the round is over, and hand them the
precommits and endorsements. The other three never see that polka. D later they prevote another outcome, find no doubter, and precommit 90 ms before the entry comes. It takes
links of over 175 ms. The first two rules save bytes on every ruling, so the third was changed. The argument had not covered a precommitter that decides at once, and now does.

**2. Admissions went before records.** Three liars drop out near the end, so the finish needs a record. Each may ask for nine terms before its wait is long enough to leave a gap,
and by not voting they make each take 1.5 s, all in round 0, which counts against the 30 s of patience. The result now takes 3.8 s. Records don't go first during the race,
since liars can make those at will too, and would then keep a restarted seat out.

**3. Nobody asked for a suspended stream** whose seat was connected. With frames standing still, one liar shows its next input to two honest peers and another to the other three. Each honest leader
proposes to resume a liar whose cell some voter lacks. Accepting a resumption without those cells would also have mended it, but a lying leader could then bring back dead terms.
The first try at this scenario failed, because seats that have only just been struck are still asked for as jurors.

**4. The limit on refilling a place was shared by all links.** A liar sends one peer a useless halt, a frame earlier each time, the moment that 80 ms are up. Its useful halt, which the other
peers hold and pass on, is then always refused. Too few complain of it for a naming, and too few accept the strike. Old give-ups could likewise keep a peer out of a round for 80 ms each.
Treating halts alone would have left those. The price is that liars can have a place refilled once for each link, so up to seven times as often: by arithmetic, about 1,300 signature checks a second at worst.

**5. Peers skip a suspended stream to different frames**, if they had decided different numbers of frames before a strike took them back. A claim that starts where one has skipped to left a gap at
the other, which then could never follow a resumption of that seat.

**6. A resumption needs no vouching.** If an honest seat is sitting out and the liars are struck, too few are left, and all are resumed. The next step put the honest seat out again, since there were now
seats to spare, and so on for each of the 90, 960 or 3,840 frames of its penalty. Liars are pardoned too, but only while an honest seat is out. No scenario was found that benches a seat at the right moment.

**7. The frames after the last counted for nothing.** The argument bounds a window in frames, and the patience is in seconds. A liar that one seat hears keeps its window from closing by the clock, and
two more stall its frames. A fixed script made the result wait for 20 s with the default window, and for 31 s with one of 20 s, of which about 27 counted. It never quite made a peer give up.

**8. Two strikes in turn** might each leave a suspended seat's mark standing for a state that was undone, which would remove it. This was found by reading, and is shown by a test of the roll alone. The roll
now remembers the last two strikes that left each seat out, and waits for a third wrong mark if they can explain both. We weighed three other mends. Excusing a seat after any one strike lets a really
divergent one race through three checkpoints. Holding a state out of the marks until no strike can undo it takes 2Δ, which a short interval doesn't have. A few bytes of the inputs' digest in each mark can be ground by liars.
The first version also counted a strike of nobody, for which a peer that is past its frame doesn't go back. So rolls differed, and one race in 12,400 removed a sound seat (`strike-of-nobody-before-a-replay`).

## Left open

These were found by reading, and none has been run. [The threat model](../docs/threat-model.md) states the first two.

- **"Timely" asks more than a delay of Δ.** Namings, halts, checkpoint votes and entries are passed on only after a round trip, which fits Δ on links of about 100 ms. One result doesn't rest on those, and the other waits
  have slack, but the argument as written doesn't cover a link across the world.
- **Liars can run up the rounds** while nobody waits. A peer proposes no admission of a seat whose stream it sees growing, so they can choose two peers that are not the leader to want one.
- **Liars' checkpoint votes can be kept from a peer**, by filling their two places with others. *A certificate stands* now goes by the good signers' cells instead.

## What held

- The count of good members in a quorum, at each size from 2 to 8, for the start's quorum, and for certificates and namings signed by the members of an earlier height.
- Locks, rivals and the change of mind, with a peer at a lower height or round. A voter that is behind is in touch, and so doubts.
- Two good peers that each trust their own input can't both pass a doubtful frame, so a record or a finish has one history behind it, though it names no digest.
- No message was found that one honest peer passes on and another takes for forged, which would have let liars make honest links distrusted.
- A join request can't displace a later life, and no chain link of one term or run prolongs another. So no proof against an honest key was found, and no way to make `verify A B` name one.
- Liars can't start a repair at a good peer, at any size, or time it out: a stream that stops is replaced by a presence.
- The search for forks, with a victim that is stuck, behind, or on trust. Its answers are paid for by each link separately.
- No assertion was found that a message can reach, and nothing that grows without an honest signature.

## The second round

Another reader, who had written none of it either, took what had changed since: resignations, the roll's `struck`, the packed wire, the `decided` of reports, probation, the details of a result and the
records of abandonment. No way to two results was found. Five things broke, of which **four are mended and one is open**. Each is shown by a test of one peer or one rule, and none has been run as a whole race.

| | step | keys | what they did | the mend |
|---|---|---|---|---|
| 9 | *Nobody gives up alone* | a minority of five or seven | One peer went alone after 35 s, and the rest had not resigned after 100 | The fruitless clock goes by a majority in touch |
| 10 | *The race ends* | one | Kept the resignations of a lobby that failed, to end the next try at will | None is signed in a lobby that can be tried again |
| 11 | *Two marks convict* | three | Had a seat removed for two marks that two strikes explain | Such a mark is forgotten when its seat misses a comparison |
| 12 | *Nobody gives up alone* | as for 9 | Restored the patience of all but one peer | Settling a checkpoint's frame restores it, and not its certificate |
| 13 | "No one link can cause it" | two | Kept a rival's answers overdue for 32% of a minute | **open** |

**9. Liars choose who has a quorum in touch.** The argument said that a liar whom one good peer hears is in touch with all. But a seat is also in touch while its stream grows. A suspended liar can send new cells
in a life that was never admitted: nobody then reports hearing it, and nobody asks for its stream. It gives the victim a quorum all the time, so that its fruitless clock runs. It gives the others one for a moment in every
20 s, which sets their other clock back. The first design of [giving up](giving-up.md) had been right, and is back. Leaving streams out of "in touch" would still have left peers that hear one another only through others.

**10. A resignation is bound to the race's name and nothing else.** If the roster names no first lives, players whose lobby has failed simply launch again, and five old resignations end that race whenever a liar likes.
Binding each to its life would let the liar complete the count at one peer just as it stops counting at the rest. The price of the mend is that such a lobby is given up by each peer alone again.

**11. "Twice running" was not at checkpoints running.** A seat keeps its `differed` while it is out, or while no quorum agrees, and the first strike was by then too old to excuse it. Remembering the checkpoint at which it differed would be
exact, but changes the snapshot. Now a seat that has really diverged gains a checkpoint, if it also sits through a strike and misses a comparison.

**12. A certificate is not something that all come to hold.** The first round had noted that liars can keep their votes from a peer, and that no ruling needs those. The patience has needed them since. Letting only frames restore it would mend this, and
end a slow crawl too. But the audit demands 28 s of patience after every certificate, and a peer with no state settles no frames. Offering the certificate to a peer that has resigned
would not be enough. During a halt it is believed only where few doubt it, and liars can tell each peer whether they have a vote. We had built that before we saw so.
What restores all patience is now the checkpoint's *frame*, which all good peers settle together, a moment before its certificate would come. No reader has attacked that mend.

**13. What is usual goes by the fourth quickest juror, and what is overdue by the third.** Two liars move both. Going by a juror further down would let a seat that is cut off show more frames that are undone, so this is a trade, and it has not been measured.

The figures for forging a link had also left out that a seat has many chains at once, which is worth up to 5 bits. And the advice on records of abandonment let a liar hide removals behind a later certificate. The league did not follow it.

**What held**, all by reading:

- A sequel is completed from cells that only its signer can have given, and the signer's runs have one form. So no third seat can make an honest one fail. Every well-formed claim packs and unpacks to itself, so a relay can't be made to seem a forger.
- A short header can't be replayed into another life or another turn of the stamps. An anchor of zeros takes no link by any of the three ways in.
- A false `decided` only lets a seat that is cut off show frames too soon, as a false acknowledgement could. It can't hold one back, since the honest seats are enough. Liars can't give a rival a delay or a probation: each needs every juror, or all but one.
- A `Resume` pardons liars only while an honest seat is out, or at sizes where they can stop the race anyway.
- A removed seat or a leaver draws with nobody, a padded payload is refused before it is stored, and no record of abandonment passes for a result.

**Not looked at:** the agreement and the search for forks again, the scheduler's shares with the smaller parts, recovery, replays, and the code of probation beyond one reading. The adversary was not run.
