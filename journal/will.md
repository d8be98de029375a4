# The will: a restart that remembers its votes

**Not built.** [data/will.patch](data/will.patch) applies to `96d1da74`.

## The problem
A restarted process has forgotten what it signed, so it can't vote until a quorum admits it. If half of the seats restart together there is no result ([X3](bugs/X-no-fix.md)). That argument is about disks,
which can go back. It assumes that a restart has nothing else, and a file in a memory file system outlives a crash.

## What was tried
Before any datagram of a tick leaves, a process writes its *will*: its log, round, ballots and lock, the last frame that it gave its word on, the claims that it holds, and its newest snapshot. The next process, the *heir*, votes on admissions at once, its own too.

| simulated races | without | with |
|---|---|---|
| the reproducers of X3 and R22 | no result in 36 of 36 | a result in 120 of 120 |
| drawn, with more restarts than the race can spare | a result in 3 of 60 | 60 of 60 |
| drawn, with heirs killed again, cuts and a liar | not run | 150 of 150 |

The will was 3 to 11 kB. Written whole in each tick, it took a peer from 0.26 s of CPU to 0.67 s in a race of 12 s, though that build also lacked link-time optimisation.
A will with only votes let heirs undo settled frames, in 4 of 30 races, so it had to hold the claims.

## Why it lost
A second reading broke it in ways that those draws had not reached.

| race | without | with |
|---|---|---|
| `heirs-and-a-liar`: the two honest seats of three restart | no result | **two results**, in 19 of 20 |
| `word-beyond-reach`: all five restart on a far network | no result | still none in 36 of 40 |
| `bare-quorum-of-heirs`: three of eight die and two restart | no result | still none in 10 of 10 |
| real peers, launched after the finish from copies of their wills | not run | **a second result** that verifies |
| real peers, the first stopped for good and a second launched | it races on | the will's lock keeps it out, and it is last |

The wrong guess was that memory can be lost but not restored. A memory file can be copied like any other. On iroh and WebRTC a datagram would also leave before the write, and Windows and macOS each need another store.
So one result would rest on three stores and every transport. What it saves is mostly duels, which are rated as they stood anyway.

The first fault went to 0 of 20 once every connected member that had not prevoted was taken to doubt. If it is ever built it also needs the unsigned verdicts behind its word, an heir that goes on voting once admitted,
a second program that hands the will over just once, and a model check first. The three scenarios are rows of `crates/lab/tests/bugs/table.rs`.

A vote on disk lost sooner. With an old one, two of three finished, restarted and raced again with the third, and the checker flagged 4 of 4.
