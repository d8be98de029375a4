# A tie-breaker for when half of the players go

A race has no result once half of its players have gone, so a duellist can always deny one. An arbiter outside the race could break that tie.

**It is not built.** It gives duels a result, but it saved none of 26,102 races of eight, lets one liar get two papers, and deletes no code. It would be worth its price only if ranked duels mattered.
This page has the measurements, [22 rules](#the-rules) and [the argument](#the-argument). [`tiebreak.patch`](data/tie-breaker/tiebreak.patch) is a prototype on `f667d6cb`, in the simulator only.
"Today" below is that commit with no arbiter.

## What is wrong with it

1. **A ruling that is final is unsound.** A cheater in a duel races on as usual, and tells the arbiter meanwhile that its rival has gone. The rival is healthy, so it never shows up.
   The cheater gets a second result that verifies: in 20 of 20 races (`half forge`). No design avoids that while healthy races talk to nobody.
   So a tie-break ranks *below* the peers' own log. The victim's paper voids it, and names the cheater. **One such file proves nothing offline, until the league has closed the race.**
   In ranked races one liar can then get two papers at any size. Today that takes two of eight.
2. **It deletes nothing.** A modified game can show up and fake a desync. An arbiter that runs no game can't tell who is right, so that race is still rated as it stood.
   So it is if the arbiter is down. Hearings, uptime notes, fair bits and look-backs all stay, in files of 1,450 lines in `054b4d11`. L21 is closed only for a kill, a plug or a firewall.
3. **Fewer than half can't have a result.** The absent may be a quorum that races on, so a plain cut would give two results with no liar. Those races stay as they are today.
4. **It ranks more honest players last.** Today a race waits out an outage of half of its players, for up to a minute. Now they have 10 s, as promise 4 says.
   That changed 56 of 40,000 races, against 126 that it saved. Among eight it changed 27, and saved none.
5. **A flood now wins a duel** (X9), where it only froze the standings. Ranked duels would need hidden addresses.
6. The survivor still stands for 11 s. Frames that only the dismissed had settled are undone, on their screens alone (23 of 130 storms with a dismissal).

## How often it matters (measured)

These are races with no result that had started, and in which somebody meant to stay: **today → with the arbiter** (races drawn).

| seats | as drawn, seed 1 | a tenth of the losing half kill the game, seed 2 | `--mishaps 10`, seed 1 |
|---|---|---|---|
| 2 | **119 → 3** (3,157) | 78 → 0 (660) | 2 → 1 (24) |
| 3 to 7 | 11 → 1 (10,741) | 17 → 1 (2,196) | 15 → 4 (70) |
| 8 | **0 → 0** (26,102) | 3 → 0 (5,144) | 18 → 8 (206) |
| all | **130 → 4** (40,000) | 98 → 1 (8,000) | 35 → 13 (300) |

- As drawn that is 3.8% of duels, and 0.33% of all races: 8 a second at the target. The tenth is a guess. The population has 8% duels, also a guess.
- Only races in which too few stay untroubled for a quorum were simulated: 369, 181 and 204. `skidline population --races 600` on `054b4d11` loses 4, and so does this filter.
- With no-shows and deserted races, the totals are 152 → 26, 107 → 10 and 42 → 20.
- The rest, at ten times the mishaps, are mostly shrunken races that lose several at once, or whose survivor quits too. Not each was traced. Two of them have a result today.

| places in a hundred that a quitter gains (`league season --seed 11 --players 2048 --races 150`) | as it stood | `--rule last` |
|---|--:|--:|
| duel: when losing; barely ahead; at a spin | −1.9; +5.5; +3.8 | −1.9; −4.7; 0.0 |
| with three friends: the same | −0.8; +4.9; +3.2 | +0.1; −18.2; +1.5 |

[`season.txt`](data/tie-breaker/season.txt) has the whole tables. So a loser who quits gains nothing even today. The gain is mostly the survivor's: a win after 11 s, in place of a dead screen for a minute.

## The designs (reasoned)

| | | |
|---|---|---|
| The arbiter's signature is the entry | Two results with no liar, if the cut heals as it rules. | lost |
| Every time-out goes through it, as in Vertical Paxos | Safe for fewer than half too. But 12% of races would wait for a service, and the false plea remains. | lost |
| The survivors race on, and the league judges afterwards | It can't tell a quitter who comes back late from the one who stayed. It needs a witness at the time. | half kept |
| A roll call at the league, with no forwarding | Block the rival alone, and both are present. One firewall rule beats it. | lost |
| Relays as witnesses | They see 15% of players, and two can contradict each other. | lost |
| **The arbiter finds, all who stayed vow, and the league lets the peers' log outrank that** | One result with no liar, on any network. With liars, one counts and a liar is named. | **built** |

The arbiter's key lives only in its process. So there is no old disk and no failover: after a restart, its races end as today (0 of 15 had a result, `dies=16`).

Others: MongoDB's arbiter holds no data and has one vote, and its manual warns of rollbacks with one. Windows' cloud witness adds one vote. Cheap Paxos wakes its spare voters only to reconfigure.
All of those trust their members. Slippi's clients report to its server, which marks matches as abandoned. Street Fighter V punishes a high rate of disconnects, whatever their cause. Tekken 8 added a loss of rank in a later update. We found no game that proves who quit.

## The prototype (measured)

One continent, 1% loss, an arbiter 30 ms away with 2% loss. 20 seeds each, and 3 for today. The freeze is the survivors' longest.

| | results today | with it | freeze, median / worst |
|---|--:|--:|--:|
| duel: killed, or the plug pulled | 0 | 20, quitter last | 11.1 / 11.3 s |
| duel: blocks its way in alone | 0 | 20, quitter last | 13.5 / 13.7 s |
| duel: back for 0.3 s in every 9.3 | 0 | 20, quitter last | 9.0 / 9.1 s, more than once |
| duel: blocks its rival alone; or 4 cut from 4 | 0 | 20, nobody removed | 1.0 / 1.2 s |
| duel: restarts after 4 s; four of eight after 3 s | 0 | 20, nobody removed | 5.5 / 6.0 s; 4.2 / 4.3 s |
| duel: away for 9.5 s | 3 | 20, nobody removed | 9.4 / 9.4 s |
| 4 of 8, 3 of 7, 3 of 5, 2 of 4 killed | 0 | 20 each, quitters last | 11.5 / 11.8 s |
| 5 of 8, 2 of 3 killed | 0 | **0** | |

- **500 random storms** of kills, cuts and sleeps, many at the window's edge: 332 results today, and 462 with it. None had two. One lost the result that it has today. Of the 38 left, 15 broke at about the first certificate or before.
- With the arbiter 130 ms away and 30% loss: 40 of 40, and at worst 13.2 s.
- **Who talks to it:** 35 of 300 races, each with a crash, a cut or a sleep. So did 3 of 522 duels with no mishap. At the target that is 34,000 pleas a second.
- **20,000 races at once** (`half load`, no sockets, a busy machine): 9.7 s of CPU to open them, 3.1 s for 3.5 million pleas, and 63 MB. Sockets add about 3 cores (reasoned).
  To forward that many splits of eight would take 38 million datagrams a second, so it must refuse races (rules 3 and 6).
- **Racing on meanwhile: no.** Of 54 duels that froze for over 1.5 s, 24 went on. Each of those would be snapped back by seconds.
- `check` does not know the new entry, and flags 48 storms. Every flag of a wrong removal or an undone frame is of a dismissed seat.

**The model** ([`model.rs`](data/tie-breaker/model.rs), about 4 minutes) is exhaustive. One part has 2 to 9 seats, any liars and no time: 2.0 million cases. The other is a timed duel against a cheater: 989,000 states.
Both hold, and catch **21 of 21 mutants** ([`model.txt`](data/tie-breaker/model.txt)). It has no admissions, and leaves out rule 12's sum of absences. It shares no code with the prototype.

## Known issues

| | |
|---|---|
| a result now, in 3 of 3 seeds of the reproducers | X3 (all three), X2 (the three with crashes), two of four of R22, one of two of X7, one of R3 |
| no better | X2 and R22 beside a liar, and X8. By reasoning also X12, W46, L316 and every issue of hearings. R90 was not run. |
| worse | X1, X9, and L218: a lone survivor says whether its rival had crossed the line |

It adds 430 lines to the core and 100 for the arbiter. We guess 1,000 more for the service, its transport, the league and the checkers.

## Wrong guesses

- That exactly half is safe by counting. A half-made entry can shrink the race until the absent are a quorum. Hence the vows.
- That one should vow only against seats that are not heard. A quitter that blocks its way in alone is heard for ever.
- That a peer notices trouble by itself. A sleeper that woke at 9.9 s, and a new process beside a deaf seat, were dismissed though back in time. Rule 7 now covers both.
- That a vow is free. It competed with ordinary rounds, and cost 3 of 20 races of four restarts their result until rule 12 was narrowed. The lost storm is of that kind, and is open.

## What it would take

In order. If there are no ranked duels, build none of it.

1. **Rules 7 to 18 in the core, with the checker and the audit**. Goal: at most 5 of these 130 races without a result, a freeze under 12 s, and no second result in 20,000 honest storms.
2. **Rules 19 to 22 in the league and `verify`**. **Never release 1 without this.** Goal: the false plea loses, and is fined, in every order of papers.
3. **The arbiter's process, rules 1 to 6**, beside the relays. Goal: 20,000 races at once on 8 cores, with no seat dismissed that was online. A peer should also stop pleading once it is healthy.
4. Later: let a vow carry a half-made ruling. A precommit at the moment of the loss leaves no result: about 8 of the 500 storms.

To delete the old rules, the league must run the game on the signed inputs of a disputed race, and see who withheld inputs. That was not tried.

## The rules

`W` is the rejoin window (10 s), `I` the checkpoint interval (2 s), `q` the quorum of the members, and `h` the log's height.
A roster may name an arbiter only if `3I + 4 s ≤ W`. The defaults just fit. † marks what the prototype lacks.

### The arbiter
1. It draws its key when its process starts, and never saves it. It has no disk, no standby and no database.
2. The league names that key in the roster, where it is hashed. It names one only if every seat has just reached it, by UDP or TLS.†
3. It drops its key for good if no probe of the league's has come by its public address for 3 s, pauses included.† It refuses a call
   that is over 15 minutes old, and then forgets that race.† When it is busy it refuses new races whole, and never single seats.†
4. It runs no game and reads no log. It checks the league's signature on the call, and a tag on each datagram.†
5. A seat is *present* while it has echoed, within 1 s, a number that the arbiter sent under 1 s before.† Numbers and echoes ride on
   the forwarded datagrams, so that no firewall can let in the one without the other.†
6. It forwards a race's datagrams between present seats. If it can't keep up with a race, it closes that race.†

### A peer
7. It **pleads** four times a second, until it ends, once any of these has held. A plea binds nobody.
   - It has been out of touch with a quorum for 0.5 s.
   - 7.5 s ago, pauses included, it came to checkpoint `c`. It has no certificate for `c + 3I` or later, and the log has no end.
     A certificate with a vote from beyond its own height does not count here.†
   - It is not its seat's first process.
8. A plea has the height, the log's hash, the members, the newest certificate (the prototype sends only its frame†), any join request, and whether it may vote and has no precommit at `h`.
9. A peer that gives up after its minute says so. The arbiter then closes the race, and makes no more findings in it.

### The finding
10. Let `C` be the newest certificate that the arbiter has been shown. A newer one sets all its clocks for that race to zero. With none it finds nothing,
    since one seat can keep the start to itself.
11. `stayed` are the present members that say so. They must all show one height, log and set of members. **The other members must be fewer than `q`.**
12. If all who are present show that position, and those of them that ask for no term are fewer than `q`, the finding *admits* one that asks, at once.
    Otherwise it *dismisses* the members that are not present, once each has been silent for `W` running, or for `2W` in all.
13. It signs the race, the log's hash, the members, `stayed`, `C`, and whom it admits or dismisses. It signs **at most one finding for each height.**

### The vow
14. A seat of `stayed` **vows** by precommitting that finding, in a round of its own. It does so only if all of these hold.
    - The log admits this process, it has caught up, and it knows no proof.
    - It has signed no precommit at `h`, and no vote on a checkpoint from `C + 3I` on.
    - No other member may have given up, by today's look-back.
    - For a dismissal: it has had no new certificate for `W`, and its frames stand still.
15. After a vow it signs neither of those two things at `h`.
16. The finding with `C`† and the vows of **all** of `stayed` is the entry at `h`. The arbiter hands the vows round, to the dismissed too.
17. The dismissed stop being members at once. The rest complain of them, halt and strike as ever, with their own smaller quorum.
    That strike also removes the dismissed from the roll. A `Record` then fixes their places: last, unless they had crossed the line.
    The statement lists them under `dismissed`.† The result is signed by a quorum of those who remain.
18. A peer that holds a certificate from `C + 3I` on does not enact the entry. Every peer signs and saves a record of abandonment as it enacts or refuses one.†
    So a survivor that then quits has not lost its paper, and one that is left alone need not drive on.

### The league, and `verify`†
19. A tie-break at `h` is **void** if any paper of the race shows, on the same log, a quorum's entry at `h`, or a certificate from `C + 3I` on whose votes
    all have a height of `h` or less. The race is then judged without every paper that has that entry.
20. Whoever both vowed and signed that entry or certificate, in one life, is a proved cheater: last, fined and barred.
21. A paper with a tie-break frees its signers to queue at once. It is rated when the hearing ends, as a record is today, and anew if a later paper voids it.
22. `verify` of one such file says "by tie-break: it stands unless the dismissed show that the race went on". With two files it applies rules 19 and 20.

## The argument

**With no liar there is one result, on any network.** A quorum's entry at `h` needs a seat of `stayed`, by rule 11. So does a certificate from `C + 3I` on.
Each of those seats signs either that or its vow, and never both (14, 15). A new process has no vote at `h`. A second tie-break at `h` needs a second finding, which no
process of the arbiter signs (1, 13). So `h` has one entry, and the old log gets no further.

**With liars there can be two papers, but only one counts, and a liar is named.** By the same count both have a signer in common, and no honest seat is that.

**No liar gets a seat ranked last that can reach the arbiter.** The arbiter saw `C` at time `t`, and `C` has an honest signer among the accused, who came to it before `t`.
By `t + 7.5 s` that seat pleads (7), and is present in time. Or it has a certificate for `C + 3I` or a quorum's entry, and its paper voids the finding (19).
One that leaves after a stalemate has closed the race (9), or the arbiter was cut off and has dropped its key (3). One that leaves after its own tie-break has used up that height (13), and
its log voids a finding at any earlier one. This needs the victim to hand in its paper some day, as an abandoned race does today. The model checks it for a duel.
In a larger race it covers the honest signers of `C`. A seat that lags far behind `C` is not timely, and is not covered.

**A game that is not modified can't quit its way out.** If it is away, it is dismissed. If it blocks its rivals alone, the arbiter carries the race.
If it restarts, it is admitted. If it comes back for moments, its absences add up (12). A line that is throttled to a crawl, with a round trip just under 1 s, was not tried.

**The survivors' settled frames stand,** since the strike needs their halts. Frames that only the dismissed had settled are undone, on their screens alone.

**A malicious arbiter** makes no paper by itself (16). It can refuse, which leaves today's behaviour. In a real cut it can choose the loser, or sign for both halves,
which its two findings prove. With one duellist, or half of a larger race, it can steal the win. It is the studio's, which writes the ratings anyway.

## To run it again

The files are in [data/tie-breaker](data/tie-breaker). The patch applies to `f667d6cb`, and `half` is the program that it builds.

```sh
git apply tiebreak.patch && cargo build --release -p skidline-lab --example half   # other crates are not built or tested
python3 scenes.py sc && half files both 20 1 sc/*.toml > a && python3 scenes_tally.py a
python3 storms.py st 500 1 && half files both 1 1 st/*.toml
half players on 40000 1 1 0 count > n; half players both 40000 1 1 0 risky > b; python3 tally.py n b   # also 8000 2 1 0.1, and 300 1 10 0
half forge on 20 1 duel.toml; half load on 20000 1; half players on 300 1 1 0 all; half players on 10000 1 1 0 duels
```
