# The checker: what was each seat owed?

## The problem

The checker had grown one excuse for each race that it flagged wrongly, 24 in all. Fifteen said when no progress was demanded, each in
terms of the scenario: this seat is named by no fault, those faults are 5 s apart. A fault that was long over still excused its seat for the
whole race, and a polite leaver counted as dead. So it passed `wait-then-leave3`, in which seven healthy players lose their result. It also
cried wolf: at 165 to 200 real races on 32 cores, half of the runs were broken by the operating system holding a process for 70 to 120 ms.

## What was chosen

The race is cut into moments in which nothing changes, and `evidence/timeliness.rs` says for each who was timely, calm, missed or silent.
[checking.md](../docs/checking.md#who-was-timely) has the definitions. Every demand for progress is a question to those moments.

- **A result is demanded of each process, not of the race.** Nobody gives up within 25 s of having been in a timely quorum. That one rule
  replaced two, one from the scenario and one from the traces, and it needs no guess at whether a race could have finished.
- **The model doesn't trust the library to remove anybody.** A seat that is 5 s overdue stops counting toward the quorum, and a leaver counts
  for 20 s even if its process has exited. Otherwise the bug would excuse itself.
- **Outages are recorded**, in `outages.jsonl`. Recording the seed instead is smaller, but the checker would then share the network's dice,
  and an outside proxy could not supply them. Two open races turned out to be right: their spike and outage did outlast the window.
- **A hold is measured by the peer**: time in which a thread was due, and neither slept by choice nor used the CPU. The old checker inferred holds
  from gaps between `input` lines, and allowed 12 frames. That misses a hold in the middle of a tick, of the game's thread, or of a process that is
  later killed. A thread that blocks in a system call looks held too, so the tests of disks don't rely on the checker.
- **Δ is allowed for each of two hops**, not for the whole path. That demands a little more than the design promises, and the old checker did too.

| old excuse | now |
|---|---|
| 4, a glitched seat's hashes | Compared, except from the glitch to the next `load`. |
| 6, a fork in the last 2 s | Void is demanded up to the last frame. |
| 10, 12, 14, 17, 19: lines, no scenario, no steady quorum, slow snapshots, far seats | Part of who is timely or calm, and so only for as long as the trouble lasts. The limits on a workable line are still numbers that were chosen. |
| 13, under three quarters at the start | Five of eight must start, if the roster names their lives. |
| 15, the last checkpoint | Owed whenever the race goes on for 2 s, whatever the interval, and also in a race with no result. |
| 16, a divergent seat that was suspended | No seat races through three checkpoints with a wrong state. |
| 18, 21, 22: returns | Every absence is bounded, not only the last one of a seat that a fault names. |
| 23, the lobby | No window opens there. |

## How it was tried

- **Lax?** 900 races of the search were spoiled in four ways: a fault erased, one shortened, a cut lengthened, and the result taken away. Of
  2,560 records the old checker flagged 1,005, and the new one those and 143 more. The first try missed 8 of 337, all of one kind: it believed a
  trace's restart although no fault had killed the process.
- **Wolf?** 28 real races ran on a machine with a load of 70 to 80, while their peers were stopped 875 times for 70 to 600 ms. The new checker
  passed all, and the old one's rules on lost inputs and loads flagged 16. Sixty drawn races with faults passed too, half of them with 1,315 such stops.

## Wrong guesses

- A paused seat was first taken to miss nobody. That cut short the absence of a seat that really was cut off.
- Silence was taken from the links of the moment. But seats that were cut off together bring news of one another when they come back.
- Peers with the result were taken to stay on for everybody. They don't for a seat that has had it once and lost its disk.
- Losses were dated by the newest screen. A seat that is dropping out runs on alone, so they are dated by most screens.
- The time to rejoin was counted in seconds alone. In a race that crawls, the seat loses few frames, so both must have passed.
- Five seconds and the snapshot are not enough for every return: two of 800 races took longer. One was a 30 Hz display with 4.9 ms of physics that
  had 12 s to replay. So physics and the seat's own queue now count. The other is real, and is `data/open-races/bad-snapshots-fill-a-narrow-line.toml`:
  one liar that serves bad snapshots doubles the rejoin of a seat with 600 kbit/s and a queue of 1 s, from 5.4 to 10.9 s in the median of 12 races.
  The checker flags 6 of those 12.

## What it found

With halts and strikes, in the found race `woken-seat-never-catches-up`, a seat woke after 28 s as a member that the rest need. It never
loaded a snapshot, and five honest, timely seats got no result. Three liars deflated their positions meanwhile. That is mended.

## A review by someone who wrote none of it

The checker of `75363f0` and this one read the same records. The statement has grown since, so this checker was built on that library.

**As recorded.** Of 323 races, 10 were real, 280 drawn by the search, and the rest findings, open races and long public scenarios. Both
checkers passed 315 and flagged 6. Only the new one flagged the two `wait-then-leave` races, and none was flagged by the old alone. The 120 longest
draws have `outages.jsonl`. Two of the 6 lack it, and are the long outage and the long spike that it explains.

**Spoiled.** Each record was spoiled in one of 22 ways, aimed at the old demands: a fault erased, shortened, moved or made up; a state, an
input, a ruling, a certificate or an ending changed; a return undone; a load or a removal made up. Three in four also got one or two decoys,
such as a brief fault or a bad line, to see whether those excuse it.

| the new checker | records | both flag | only the new | only the old |
|---|---|---|---|---|
| as it was | 2,693 | 1,185 | 379 | 3 |
| with six mends | 5,939 | 2,692 | 1,000 | 4 |
| with all seven | 5,883 | 2,762 | 944 | 4 |

So it was stricter on the whole, and laxer in seven places. Spoiling showed the first three and reading the rest. Each is mended, with a test.

1. A leaver that was never removed passed if any other seat had any trouble later. Now the rest must have been no quorum without it.
2. Slow physics made a wired line count as poor, which excused a load at the finish.
3. In the last third, a seat could be away for 12 to 15 s and stay, however long the race went on.
4. A seat on a good line could be removed if enough others had lossy or delayed lines.
5. A removed seat on a thin line or a slow machine need not be told.
6. Two seats that settled different inputs voided nothing unless a quorum heard them just then.
7. Every hold, even of one frame, started the time to rejoin again. One every 4 s meant that no return was ever owed.

**What only the old one still flags.**

- Five records of a quorum that came to be only as its seats gave up, because a removal was told at that moment. The old flag is wrong.
- One of a restart, after the result, that no fault caused, whose process then gave up. No library can bring that about.
- By reading: a checkpoint missing from the last 2 s of a race with a shorter interval, since a doubted certificate now waits; no result on
  links slower than Δ, which takes 250 ms of delay with the worst jitter and clumps; a seat removed because it was launched late; and the two
  wolves of a watcher's frame of return and of whether an input counts beyond a fork.
- A later change: a sound seat that a fork misled may be removed as divergent while it is not timely. At first any liar that could fork
  was ground enough. Now the history must have split.
- Whatever a recorded outage or hold explains. A hold counts as a pause, as was intended. That is laxer in three ways: it puts 60 frames at risk
  and not 12, a return may take 10 s and not 5, and a hold that outlasts the window is a ground for removal. In 24 real races at a load of 70,
  93% of all inputs were within reach of a hold, and 84% would have been with 12 frames. Neither checker demands inputs of so starved a machine.

**The excuses.** Nine are numbered, and none of them excuses a missing result. But the list is short partly because old excuses 10, 12, 13,
14, 15, 17 and 19 became conditions of the definitions and rules, narrower than they were. [checking.md](../docs/checking.md#where-the-definitions-demand-nothing)
now lists those. One of them does excuse a missing result: that of a quorum which needs a line that is not workable. A player would also
dispute excuse 8, by which an honest seat may sit out the rest of a race once it has been charged 39 refreshes.

**The tests.** Of the 940 test names at `75363f0`, 101 were gone, and 72 tests of the library had changed under the same name. Nearly all
were renamed, or followed a rule that went: seals, cuts, dockets, dismissals, audits, a second term for one life, the old rules for firm seats.
The checker's own tests became stricter, but for holds. No limit that `smooth` had was raised, and no seed changed. The
limits on stalls of three new rows for poor lines were raised once after they were first set, by up to a half.

- The limit on a lag switch's first spell on the bench had gone from 960 to 990 frames. With 960 it fails, and the test was wrong: it took a first
  penalty of 90 frames for a dropout, and the second for the first. It is 960 again, unless such a penalty came before.
- Four tests had gone though their rules remain, and are back: when a standstill is hopeless, that a peer which has to rejoin still halts, that
  a new process halts no earlier than its snapshot, and how long a record waits for a strike.
- Three workloads changed with cause: `what_an_earlier_life_signed`, whose lie never arrived; `survives_script`, whose made-up fault
  must now last; and the page's far seat, which no longer froze anybody. The least share for gossip is 3.5% for each peer, and was 10% for all.

## Left

A trace doesn't say when a kart crossed the line, which costs one excuse. A record with no `held` lines or no `outages.jsonl` is checked as if
there had been none, so a real race from before them can be flagged for a hold.

## An excuse that was taken out again

A liar's twins can show other verdicts to a seat that is cut off for good. That seat then settles another history, and nobody can ever compare the two. About a quarter of the adversary's finds are of this kind.
`b73b333` let that split the history, as a fork in a void race does. A second check showed that a split stops the comparison of *all* seats, the timely ones too, in a race that has a result. So it is out, and those races are flagged.
The right rule would withdraw only the misled seat's lines.
