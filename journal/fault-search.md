# The fault search

> These finds were in the first design. Its court, pardons and shortcut gave way to the roll ([roll.md](roll.md)), verdicts
> ([verdicts.md](verdicts.md)) and simpler seals ([seals.md](seals.md)).

Scenarios written by hand test the faults that their author thought of. `skidline search` draws them instead, runs each
in the simulator and holds it to everything in `docs/checking.md`.

## Choices

- **Faults are timed from each other.** Half of those after the first begin just after an earlier one begins or ends, or as
  its window closes, so that they land in a ruling or a rejoin. A fifth hit the start or the finish.
- **Networks go to the edge of what the checker calls workable:** 200 ms one way, 15% loss, uplinks of 400 kbit/s, twelve
  presses a second. That paid: several of the worst failures needed no fault at all.
- **Liars stay within what can be survived:** one of any kind with three honest seats untouched, or two or three who don't
  double-vote, with more untouched honest seats than liars. Without liars, anything goes.
- **A failure is shrunk** by leaving out faults, seats and network features while the same promise still breaks. That is how
  the fault-free failures showed themselves as such.

## What it found

The first 300 races broke a promise in 19, four of them only because lies did nothing yet. Each bug has a race in
`crates/lab/tests/faults/found/`. A seed stops reaching its bug as timing changes, so only `release-before-start` and
`quorum-through-relays`, which don't depend on luck, are sure to stay sharp.

| Race | What broke | Why | The fix |
|---|---|---|---|
| `release-before-start` | One no-show, and no result | Peers still waiting in the lobby answered an early vote with a release, which became the first ruling and admitted nobody | No release before the start |
| `return-held-up-by-own-promise` | Five of eight removed, with no fault, on 188 ms links | A suspended peer didn't know of its penalty and voted for its own return. That promise stopped its clock, so its offer never lapsed and it voted for it for ever | A promise doesn't stop a suspended peer's clock, and it leaves the first vote to those who race |
| `voting-for-own-timeout` | Steady seats removed at the finish | A peer never heard its own inputs, so its own window had closed the moment it was suspended, and it refused to finish | Signing counts as being heard |
| `two-quit-at-once` | A 3 s wait, two bystanders suspended, the leavers ranked in the wrong order | The second leaver was removed from a later frame than it had signed up to | Wait for its suspension instead; rank by the frame that the removal names |
| `forgotten-votes` | An honest seat removed in a 4–4 divergence | With no new certificates, later votes pushed out old ones, and those then counted as never cast | Silence convicts only while the vote would still be kept |
| `late-certificate` | Healthy peers went back 420 frames | A certificate older than the shelf matched nothing, which was taken for divergence | Nothing to compare is no divergence |
| `three-divergent-on-long-links` | The third of three was removed 60 frames late | Rulings come one at a time, and 75 frames were left for three | Nobody signs a convicted seat's third checkpoint before its ruling |
| `starved-rejoin`, `starved-ruling` | On 500 kbit/s: no result, honest seats removed, and one seat that never learned of a ruling | Inputs always go. Once the estimate of the line fell below what they take, nothing else was ever sent | A reserve of 8 kB/s for bursts |
| `backlog-behind-votes` | Three flooded peers never caught up, and no result | Most likely, endless votes used up that reserve | Bulk gets a datagram every 500 ms regardless |
| `quorum-through-relays` | Five in touch, two pairs of them by relay, and no result | A relayed peer counted as in touch only while its inputs flowed. A stall stops those, and nobody seals without a quorum in touch | Reports say whom their sender hears |
| `clock-set-by-backlog` | A seat away for 0.2 s timed out | Its new process read the others' clocks from their backlog, set its own back 11 s, and slept that long | Old inputs are no reading, and one setback is at most 300 ms |
| `window-splits-the-voters` | Eight in touch, and no result | A pause left four voters with a seat's window closed and four with it open. Neither removing it nor finishing had a quorum | From round 4, a voter goes along with a leader who takes the seat back |
| `vote-skipped-in-a-slow-ruling` | A checkpoint that nobody certified | Votes wait for a foregone ruling. This one took over 2 s on a swamped line, and only the newer checkpoint was then voted on | Vote on all of them; a swamped line sends every other beat |
| `signed-past-the-third-checkpoint` | A silent voter still raced at its third checkpoint | Sealed for 4 s while inputs flowed, peers signed 170 frames past what they had settled, and so past that checkpoint before judging the second | The clock stops 54 frames past the settled one |
| `repair-too-slow` | A seat removed for one glitch, twice in 4,000 races | Its snapshot took longer to fetch than the next checkpoint took to come, and it voted there on a state it knew to be wrong | No vote while repairing; with a third of the interval left, replay from its own last certified snapshot |
| the same scenario, on 200 other seeds | The same, in 33 of them | That first fix had only moved the seed. Suspended voters thought the frame gone by; peers whose petitions had failed didn't wait for it; a leader could name a later one; and a suspension could cut the seat beyond it | Each closed. A peer now holds out for the third checkpoint for up to 15 s. Excusing sealers from voting was dead, and is gone |
| `settled-forgotten-inputs` | **A restarted peer settled inputs that nobody signed** | It got a proof while fetching its snapshot, and stopped rejoining. The finish then won over the void, and it raced on from the starting state, over inputs it had already skipped | It keeps rejoining, and a frame whose inputs were skipped can't be settled at all |
| `misled-while-suspended` | An honest seat removed as divergent | Watching while suspended, it twice voted on inputs that a ruling then dropped | Such a vote is no strike |
| `nuisance-cascade` | Steady seats timed out | On links beyond the budget, seat after seat was suspended as a nuisance, and the last in line to return ran out of time | No nuisance is suspended if that leaves less than a quorum racing; time waiting in line isn't loading time |
| `rival-motions` | Five in touch and no result | Two wanted one removal and three another, and each leader kept proposing its own | From round 5 leaders go through all their motions |
| `foregone-but-undone` | Seats reported a suspension that was never ruled | They took the shortcut while their uplinks were cut, and told the game at once. The others, after 3 s, ruled otherwise | The game is told when the ruling is decided, or when the race ends without it. Leaving out that last part broke 11 races in 8,000 |
| `begun-again` | A race was run from the start a second time | Six seats restarted with old disks, and the one survivor couldn't hear them ask for the log | A peer that has lost touch keeps sending the start |
| `only-relay-left-out` | A steady seat's seal was left out | It was the only path to two others, and had no room to pass on the inputs that its seal named | Those are relayed whatever the budget |
| `each-side-times-out-another` | Five in touch and no result | Two seats came back on the edge of their windows. Three voters had timed out one and two the other, so all would have gone along with a lenient ruling and none proposed it | Late leaders propose it too |
| `gone-just-before-the-finish` | A seat gone for good kept its place | It had knocked two seconds before the last frame, which closed its window | Only a knock heard after the last frame does |
| `promised-and-outvoted` | Six in touch and no result | Two had promised a leaver's frame that four had signed, and the four wanted a removal that the two refused | Late leaders also propose a release |
| `queue-never-noticed` | An honest seat removed as divergent | It sent 800 kbit/s into a line of 500, and its votes were always at the end of the burst that the queue dropped. It looked for a queue on *every* link, and one link never showed it. Resending votes harder, in two ways, changed nothing | For a long queue two thirds of the links are enough. For a short one too was tried, and took `world` from 0.31% to 0.36% and `beyond` from 1.2% to 4.0% |
| `pieces-passed-between-silent-servers` | Two seats never readmitted, with 28 kB of state and 11% loss | A piece that timed out went to the *next* server in the list, which was always a worse one. The last two went back and forth between peers that had none | Take all back first; those who have failed least pick first |
| `offers-crowd-out-pieces` | The same on 500 kbit/s | Each server's rare turn went on repeating its certificate, or on pieces that others had long delivered | Offers back off, stale asks are dropped, and a peer that is loading gets inputs in one beat of four |
| `window-used-up-by-a-stall` | Removed after 10.0 s away | Its window ran from its last input, and the race had stood still before it left | While a seat races, any datagram counts |
| `stale-knock-after-a-cut`, `stale-knock-at-the-finish` | A seat gone for good kept its place | A peer that was cut off with it passed its last knock on ten seconds later | Knocks are passed on for a second only |
| `lone-seals-in-turn` | Nine seconds of releases | A sealer stops signing after 54 frames. After the release it looked lost, and was sealed on at once | A release restarts the wait |
| `three-against-three-clocks` | Never readmitted | Two groups of three were 30 frames apart. Each took the other for liars, as pacing is meant to | Fall back to half of the seats if they stay late |
| `never-in-step`, `loading-in-a-stall` | Steady seats timed out | They never thought themselves ready: the clock wouldn't settle, or the race stood still | Offer after 2 s anyway, further ahead each time; loading isn't timed in a stall |
| `certificate-that-one-holds` | Five in touch and no result | A rejoiner was offered a certificate that three liars had signed in private. It alone convicted them, and held out for ever | An offered certificate's votes are gossiped, and holding out ends |
| `two-time-out-and-four-do-not`, `three-floods-at-the-finish` | No result | Releases reset the round before leniency began; and liars took turns to knock | A pardon outlasts its height, and one knock is enough (`attacks.md`) |
| `undone-and-needed` | Five in touch and no result | A peer went silent in order to be suspended, but that needed its own seal | It seals on itself once accused |
| `votes-that-were-undone` | A liar removed a checkpoint late | Three honest votes were on frames that a ruling undid, so that checkpoint had no quorum | They vote again |
| `foregone-and-cut-off`, `foregone-and-unheard` | **A seat told its game of a suspension that was ruled otherwise** | It took the shortcut, was cut off, and reported it on giving up | Only if no quorum can be elsewhere |
| `foregone-for-seven-seconds` | A checkpoint that nobody certified | Votes wait for the ruling, and the race had gone on until that snapshot was dropped | The shortcut goes one interval at most |
| `only-relay-left-out` again, `seal-lost-in-an-outage` | A steady seat's seal was left out | It relayed the newest claim to peers that lacked an older one; and a lost seal was resent too late | A stalled peer gets the claims that it lacks; seals go every half round trip |
| `removed-before-its-return` | Two leavers ranked in the wrong order | One was removed from a frame before its readmission | Rank by the later of the two |
| `outvoted-too-soon` | A healthy seat repaired itself | The vote on its side was still on its way | Wait for every racing seat, up to 90 frames |
| `everyone-accused-on-a-thin-line`, `relays-never-in-turn` | No result; a steady seat's seal left out | With every seat accused, every stream was relayed whatever the budget: 740 kbit/s into 500. And sending every other beat, the same stream always went first | One stream at a time may overdraw the line, and they take turns |
| `slow-ruling-makes-a-nuisance` | Never readmitted | A dead seat offended again every half second until it was suspended | One dropout is one offence |
| `far-but-steady`, `far-and-thin-is-no-nuisance` | Never readmitted | Honest seats on 160 to 175 ms served penalty after penalty | See below |

The reserve took eleven failing scenarios, at four seeds each, from 26 broken races to none, and left the figures of
`world`, `wifi` and `dropout` unchanged over 12 races each. A first try at bulk's turn, every 100 ms, doubled the stall in
`backlog-behind-votes` (median of ten seeds: 27% before, 58% at 100 ms, 26% at 500 ms).

One more came from the session's own tests. With a 64-bit input that changes every frame, a peer that had been away never
caught up: its old acknowledgement made every run to everyone as long as a run can be, which left no room for its backlog.
Acknowledgements over 32 frames old no longer lengthen runs.

## Who is a nuisance

Most of the last failures were honest seats on links beyond the budget, suspended as nuisances. We tried four things.

| change | gain | cost | kept |
|---|---|---|---|
| Allow a far seat up to 5 frames more, not 2 (`02b3870`) | With the next two, ten failing scenarios broke 1 race in 100 | One seat 220 ms away: 41% stall for the rest, against 3%. It was complained of for good but a nuisance to one peer only, who kept sealing alone | no |
| Up to 3, which is as far as complaints begin | Two seats 174 ms away: 4% stall and 0.2% of inputs dropped, against 11% and 13% | Everyone's lag is 10 frames while they race | yes |
| No offence in a term's first 20 frames (`02b3870`) | none that we could see | A lag switch got a free go each term: 1.9% stall against 1.4% | no |
| No nuisances while half of the members offend | No cascades where the network is bad for all | The first version counted against the quorum, which made three lag switches among seven members immune | yes |

A wrong turn: after a release we first made its sealers wary for 40 beats. Two halves then sealed in turn, never together,
and two dead seats froze the race for 7 s. The search found that within the hour.

Peers count penalties differently, and one that counted none kept moving for a readmission, which holds everyone up. Reports
now name the seats being kept out. That took the lag switch's p99 stall from 2.7% to 1.7%, and replaced a rule about who had
witnessed the suspension.

Two smoothness faults turned up on the way, both with one seat's delay raised by about 150 ms. The cushion stopped at 31.5 ms,
so inputs that came just past it stalled a third of all frames; it now follows them (31% to 3%). And the seat took its longer
round trips for its own queue, and sent every other beat for the rest of the race; it now finds that slowing down didn't help
(13% to 1.7%).

## What it found in the checker

- **Too lenient.** A result was owed only where the scenario left no doubt, which excused every race that needed a restarted
  seat or a relay for its quorum. The traces can remove the doubt (`check/survivors.rs`). `quorum-through-relays` passed
  before that clause.
- **Wrong.** It took a `quit` for a departure even when a `kill` gave the seat a new process seconds later
  (`quit-with-no-process`). And it blamed a short fault for a suspension that the seat's line had earned long before.
  It also demanded the removal of seats that the lobby had simply waited for (`start-held-up`).

- **Stricter than the formats.** It excused lines that don't stand only around a suspension, but a seat that drops out in the
  last second, or a restarted process that only watches, never gets one. And it allowed no repair to a healthy seat that
  stands alone against four that diverge alike.
- **Wrong again.** A seat on a 194 ms link was killed for 23 ms and readmitted. Ten seconds later its line got it suspended,
  and the checker called that a failure to return from the kill.
- **Stricter than the design.** It demanded a prompt return of a seat that was serving a nuisance's penalty. A seat more than
  133 ms from a quorum may now sit that out first, and no longer. It allowed no lines past a foreseen cut to a process that was
  killed or left before the ruling. And it timed windows from a start that only the cut-off seats had heard.

Each loosened clause was read by someone else, who three times found one looser than it had to be. `docs/checking.md` has them as they are.

## How often it fails

Each run had fresh seeds, and what it found was traced and fixed before the next, in the library or in the checker.

| code | seeds | races | broken |
|---|---|--:|--:|
| before `4401af9` | four runs | 20,000 each | 11, 14, 4, 5 |
| `4401af9` | 5001 | 20,000 | 8 |
| between | 5002, 5003 | 40,000 | 4 |
| `379780f` | 5100 to 5111 | 60,000 | 7 |
| between | 5004 | 40,000 | 1 |
| `db97132` | 5200 to 5211 | 60,000 | 8 |
| `b11e2ce` | 5300 to 5311 | 60,000 | 6 |
| `593ef41` | 5400 to 5411 | 60,000 | 1 |
| `d20418e` | 5500 | 20,000 | 0 |
| `426c853` | 5600 | 40,000 | 3 |
| `1e29194` | 5700 to 5711 | 60,000 | 0 |

The 0 followed by 3, on nearly the same code, says what a clean run is worth: the rate has fallen from about 1 in 3,000 to
something like 1 in 50,000, not to nothing.

## Left as it is

A seat more than about 190 ms from a quorum is suspended as a nuisance again and again, and sits out most of the race:
it would put everyone's screen four frames behind. Up to there it is merely far.

A thin line can do the same to a nearer seat, and the checker doesn't excuse that: `slow-ruling-makes-a-nuisance` still
fails on 1 of 40 other seeds, with a seat that is readmitted, suspended again, and still out at the finish. A steady seat whose
seal is left out in the last second loads a snapshot without ever being suspended; each cause that we traced is fixed, but a
long enough outage at that moment would do it again.

Two seats that both come back on new addresses never learn each other's, and race through a third peer. If every third
peer then dies they are out of touch for good. The checker took them to be in touch, twice in 8,000 races; it no longer does.

Six seats that all lose their disks once the other two have gone can run the race again, to a second result. Nothing that they
can see tells that from a first start. The search drew it once, in several hundred thousand races, and the checker does not excuse it.

Three races with no result, from runs before `4401af9`, were never traced. Their scenarios no longer fail, on 30 seeds each.

## The roll

All above is about the first design. The search now also draws downlinks, deep queues, transfers, displays, 2 to 8 seats and every
`Config`, and the checker demands that a steady seat on a good line never loses an input. **It is still not clean.** Each run had fresh
seeds, and its finds were traced before the next. [found-races.md](found-races.md) has what was mended, and the test for each.

| code | ordinary races | broken | with one adversary | with three liars |
|---|--:|--:|---|---|
| `c76921c` | 60,500 | 46 | 0 of 20,700 | 70 of 3,000 |
| eight runs between, in order | 12,800; 12,700; 19,200; 22,400; 30,000; 28,800; 18,700; about 15,000 | 6; 4; 6; 2; 5; 6; 6; 8 | | |
| `f5b0e2b` | 59,900 | 16 | 0 of 20,000 | 5 of 3,000 |
| `2b16bb5` | 35,200 | 7 | | 0 of 4,800 |
| about `2193e27` | 36,000 | 7 | | 0 of 2,000 |
| `f921dc2` | about 14,400 | 1 | | |
| `0d7b2e9`, the first with overflow checks | about 5,000 | 3 panics, of two causes | | |
| about `a8dab37` | 8,500 | 1 | 0 of 1,000 | 0 of 1,000 |
| `d5f6898` | 20,000 | 1 | | |
| `9bdb3a3` | 37,500 | 3 | | |
| `ddc5dd1` | 100,000 | 2 | | |
| `b9ec020` | | | 0 of 51,200 | 3 of 12,800 |
| `278dc18` | 14,000 | 0 | | |
| `8385711` | 60,000 | 5 | | 0 of 12,800 |

The last 240,000 had 12, or 1 in 20,000. The rate had stayed near 1 in 4,000 for a long time, while each find was mended. Displays, new ways of sending and the mends of the
attacks all came in during those runs, and each brought failures of its own. No race of them all had two results.

These were the finds on `c76921c`.

| of the 46 | what the checker says | what we saw in those that we traced |
|---|---|---|
| 22 | seats differ in a state, a drop, who counted, or a ruling | a seat that was cut off had strayed, as it may, but its suspension came over 2 s later or was never recorded. Or a divergent seat ran past the finish. We traced 10, and in none did seats that stayed differ |
| 7 | no result | two deadlocks and a seat that never asked for a snapshot, all mended. A quorum that was lost just before a removal was recorded |
| 6 | away for too long, yet not removed | the window runs in frames, so it stops while the race stands still |
| 6 | a steady seat was put out | not traced. Two from earlier runs were blamed at the start, before their clocks were in step |
| 2 | never ended | a flood that fills most downlinks, in the one that we read |
| 2 | a divergent seat still races | not traced |
| 1 | steady seats were removed | **a fork that never came to light**: on 500 kbit/s lines its audit never had room, in 29 of 64 seeds. It now goes on credit: 0 of 64 |

The adversary, with one liar, found a denied result in 9,000 races on `528d676`. Peers that had dropped a stream by verdicts took the
liar's seal for backed, and wished for a cut that the rest could not reach. With three liars it got a steady seat suspended, by holding
back what an honest seat needs until two honest peers wait for it too. Both are mended.

**Search with overflow checks on.** The long runs above used builds in which arithmetic wraps. The first thousand races on a build that
checks it found a panic: when both seats of a duel left, the liars among no members came to −1. A studio's debug build would have
crashed there. The default profile is optimised and checks, so `cargo run -- search` is the stricter search.

**A mend that was worse than its bug.** A seat that is catching up at the finish can have an input dropped in a frame after the last, before
its game knows where the last is. It then reloads for nothing (`undone-just-after-the-finish`). We put off giving up the state until the undone
frame had been settled (`9bdb3a3`). Within 26,500 races, two games came out of a hitch and settled frames that their nodes knew to be wrong.
Taking frames back from the game would mend that too, but the reload is harmless, so we took the mend out and the checker allows it.

**The log was starved, twice.** Rulings were sent after gossip and relays, and paid from the same shares of the uplink. On 500 kbit/s, two
seats that had missed the start asked for every relay, and did not learn for 20 s that they were out. And three liars made up so much gossip
that two honest seats got a cut a second late, ran out of frames, and were cut themselves. Rulings may now use the share of returning seats. Over
fresh seeds of those scenarios, the broken races went from 3 of 24 to none, and from 48 of 300 to none.

Two of the last five finds were one bug, which is mended: with no rollback allowed, a returning seat simulated only two or three frames in a
refresh. No long run has been made since. Those that stayed flagged then all pass under [the new checker](checker.md) and [strikes](strikes.md), and are among the found races.
[The last searches](last-searches.md) go on from here.
