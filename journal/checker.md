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

## Left

A trace doesn't say when a kart crossed the line, which costs one excuse. A record with no `held` lines or no `outages.jsonl` is checked as if
there had been none, so a real race from before them can be flagged for a hold.
