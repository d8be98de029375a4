# The journal

One page for each decision: the problem, what was tried with its numbers, what was chosen, and the wrong guesses. A page is not rewritten when
the design moves on, so its figures are those of the commits that it names. [docs/figures.md](../docs/figures.md) has today's.

## Decisions that stand

| about | page | the decision |
|---|---|---|
| **Inputs** | [signatures](signatures.md) | Sign a run of inputs when they change, and reveal a hash chain while they don't. |
| | [verdicts](verdicts.md) | A late input is dropped only on its jurors' signatures that they lacked it. |
| | [holders](holders.md), [drops](drops.md), [eager](eager.md) | A frame is released on the holders of its cells, poor lines stay off the jury, and one juror can be outvoted. Friends can have frames shown as they are decided. |
| | [roll](roll.md) | Who races is worked out from those signatures, and not voted on. |
| | [budgets](budgets.md) | A seat is charged what a quorum has each waited for it. |
| | [poor-lines](poor-lines.md) | A poor line pays in lag of its own. |
| | [full-lines](full-lines.md) | A player races on behind a household's upload, and one outage costs no lag. |
| | [thin-lines](thin-lines.md) | The countdown finds a line that is too thin, which then sends in fewer beats. Sending through two neighbours lost. |
| | [probation](probation.md) | Across the world a seat that keeps dropping out must sign early. |
| | [forks](forks.md) | Two histories are searched for the first frame that differs. Work and uplink are bounded for each seat. |
| **The log** | [agreement](agreement.md) | Our own Tendermint, and not a library's. |
| | [waiting-for-dissent](waiting-for-dissent.md) | Five of eight, made safe against three liars by time. |
| | [one-word](one-word.md) | One peer's word may make another wait, but never sign. |
| | [strikes](strikes.md) | When verdicts can't decide, all halt, and the log strikes seats out after one frame. |
| | [leaving](leaving.md) | A leaver stays a member until the rest can spare it. |
| | [countersigning](countersigning.md) | A seat that is out at the last frame keeps its place only by signing for it. |
| | [juries](juries.md), [promises-of-jurors](promises-of-jurors.md) | The jury loses its worst lines first, a strike waits only for what it must, and a cell is firm on promises. |
| | [lost-designs](lost-designs.md) | A drop in one crossing, a small jury, a star of hubs, and 24 seats. |
| | [unreleased](unreleased.md), [left-of-the-rules](left-of-the-rules.md) | The work that is only in the history, and what it needs before it comes back. |
| | [closed-windows](closed-windows.md) | A window that closes in a standstill stays closed. |
| | [fixed-places](fixed-places.md) | Teams are signed at the start, and a finisher's place when it leaves. |
| | [fair-standings](fair-standings.md) | Each checkpoint vote says whether a race may be rated by it, and a duel stops without such votes. |
| | [restarts-in-turn](restarts-in-turn.md) | After a split vote the smaller side goes over at once, so admissions don't pile up. |
| | [will](will.md) | A restart does not remember its votes, even in memory. |
| | [two-results](two-results.md) | Which keys two results may name. |
| **Smoothness** | [pacing](pacing.md) | How eight clocks keep in step. |
| | [button-through-a-stall](button-through-a-stall.md) | Inputs are signed on through a stall. |
| | [cushion](cushion.md), [rare waits](rare-waits.md), [quicker verdicts](quicker-verdicts.md), [display](display.md), [downloads](downloads.md), [slow games](slow-games.md), [ahead of the clock](ahead-of-the-clock.md) | When to show a frame, and how to on a real display. |
| | [redundancy](redundancy.md), [queues](queues.md), [scheduler](scheduler.md) | Second copies and relays, and what goes when a line is full. |
| **Cost** | [upload](upload.md), [packing](packing.md), [cpu](cpu.md), [wake-ups and bytes](wake-ups-and-bytes.md), [deleted rules](deleted-rules.md), [density](density.md), [half pace](half-pace.md), [cold peers](cold-peers.md), [relay logins](relay-logins.md), [a tab's upload](tab-upload.md) | What a player pays, and what was saved. |
| **For a studio** | [api](api.md), [own-game](own-game.md), [engines](engines.md), [godot](godot.md) | The interface, its errors, Bevy, C, C# and Godot, and the paced check. |
| | [own-races](own-races.md) | A `Player` traces by wrapping its game, and the workbench races any game as real processes. |
| | [desyncs](desyncs.md) | Keep a budget of states between checkpoints, so that a folder shows the first wrong frame. |
| | [responsive](responsive.md) | A preset with no input delay, and effects that are matched by number and not by frame. |
| | [nat](nat.md), [lost-paths](lost-paths.md), [ports](ports.md), [disks](disks.md), [seat-lock](seat-lock.md) | Home routers, two aborts in QUIC, Windows and ARM, no disk on a race's threads, and one process in a seat. |
| | [one-launch](one-launch.md) | Every program takes its key, its seat and its port by the same two types. |
| | [papers](papers.md) | A read error is never absence, and a paper that the disk has not taken is still handed in. |
| | [replays](replays.md), [window](window.md) | Replays, the report and the game's window. |
| | [encryption](encryption.md), [ice](ice.md), [transports](transports.md) | A cipher whose nonce follows from the datagram, and a transport that costs what plain UDP does. |
| | [links](links.md) | Addresses go in the call, so native seats link with no introducer, and a player queues at its result. |
| | [turn](turn.md), [reserve](reserve.md) | A TURN client of our own, a second relay only when a link needs it, and a second line after 40 ms of silence. |
| | [party](party.md) | Every seat signs the call and shows its share of the seed in one step. No promise rests on who hosts. |
| | [grid](grid.md) | Guests and bots get a place from the game's order, beside the seats' ranking. A league passes choices on, and its seed is the race's name. |
| | [one-cup](one-cup.md) | Members pass on the proof of each race, and all choose between two by who is present. |
| | [interfaces](interfaces.md) | C and C# cost little more than Rust. Bevy costs about 0.44 µs an entity and frame. |
| | [webrtc](webrtc.md), [page](page.md) | Data channels with an introducer that can't speak for anyone, and a seat on a page's one thread. |
| | [watching](watching.md) | Spectators get what the racers signed, in the time for which an uplink is idle. |
| **Ranked play** | [ranked](ranked.md) | Draws, teams, one identity for a result, a record of a race that broke off, and hiding an address. |
| | [league](league.md) | The league keeps everything in one database, so any copy may die. |
| | [ratings](ratings.md), [receipts](receipts.md) | A race is one run and not seven duels, and a receipt names a commit so that one short request checks them all. |
| | [the-last-seat](the-last-seat.md), [hearings](hearings.md) | A log counts until it leaves one seat alone, and silence only while requests reach the league. |
| | [member](member.md) | A player's part in a league is one polled library. A leaver moves to another thread only if its game says that it may. |
| | [deploying](deploying.md) | Debian's programs run a whole league, with three databases, and two guards against a promotion that loses data. |
| | [near-races](near-races.md), [league-at-scale](league-at-scale.md) | Players time the league's relays, and each copy matches its own players first. |
| | [matcher](matcher.md) | Earlier meetings count by their mean over a race, and not by its worst pair. |
| | [places](places.md) | The relays of a place are a pool, and each copy gives out those that it has lately given least. |
| | [leases](leases.md), [pools](pools.md) | One copy has each key and each pool in memory. A call goes out once the database has it, or else that copy's heir and its disk. |
| | [collapse](collapse.md) | Nothing may get dearer as the league falls behind: nobody leaves a busy pool, late copies and pages go in batches, and new entries are shed. |
| | [league-at-its-peak](league-at-its-peak.md) | Results, checks and summaries ride on the next entry, and a ticket is shared only once its own copy has passed it over. |
| | [checks-in-a-race](checks-in-a-race.md) | A player checks its receipts every 30 s in a race too, at the price of the aim for requests. |
| | [lean-tables](lean-tables.md) | A race is three packed rows, a ticket is written only if it waits, and no batch waits for a lock. |
| | [abandoned-races](abandoned-races.md) | An abandoned race is rated as it last stood. Whoever likely quit was fined, until that hit the innocent too often. |
| **The code** | [structure](structure.md) | One owner for each piece of state. |
| | [builds](builds.md) | A quick profile and gate, and the protocol as a crate. |
| | [gate](gate.md) | Each step's time and CPU, the queues, chance failures, and what stands in the way of 30 minutes. |
| | [the league's tests, and chance](the-leagues-tests-and-chance.md) | Four tests that failed by chance, and how often each of its steps passed. |
| | [size](size.md) | The core stays at 26,000 lines, since next to none are dead or doubled. |
| | [specification](specification.md) | The wire, the rules and the argument have a page each, and policy is beside its code. |
| | [switches](switches.md) | What weaker finality and a fitted delay gain, and why they are not the library's default. |
| | [big-repairs](big-repairs.md) | A big state is played again first, and fetched if that is wrong too. |
| | [big-states](big-states.md) | A rejoin gets what fast lines can spare, found with no queue. |
| | [returns](returns.md) | A poor line loses more inputs so that others stall less. Why returns got slower, and a patch that mends part of it. |
| | [lost-quorum](lost-quorum.md) | After the window a player may leave at once or finish unranked with those in touch, and to the rest has crashed. |
| | [tie-breaker](tie-breaker.md) | No arbiter for when half go: it gives duels a result, but saves no race of eight, and lets one liar get two papers. |
| | [frozen](frozen.md), [twelve](twelve.md) | Old versions are read by a crate that uses no other. Twelve seats, on a wire with room for sixteen. |
| **Checking** | [simulator](simulator.md), [processes](processes.md) | One network model, for a virtual clock and for real processes. |
| | [population](population.md), [frontier](frontier.md) | Designs are compared on races as players really have them, and beside models of a server and an oracle. |
| | [checker](checker.md) | The checker asks what each seat was owed. |
| | [adversary](adversary.md), [model-check](model-check.md), [fuzzing](fuzzing.md), [found-races](found-races.md) | Bred liars, a model with time, fuzzers, and a direct test for each race that was found. |

## Records of what was measured or attacked

| page | what it has |
|---|---|
| [bugs](bugs/README.md) | Every known bug, fixed or open. |
| [searches-on-version-7](searches-on-version-7.md), [last-searches](last-searches.md) | What the long searches and the old bugs' scripts find in version 7, and what the searches found before. |
| [attacks-on-the-argument](attacks-on-the-argument.md), [attacks-on-the-services](attacks-on-the-services.md) | Attacks on the protocol's argument, and on what stands round a race. |
| [audit](audit.md), [mutants](mutants.md) | A second checker, and what the tests catch. |
| [attacks-on-version-5](attacks-on-version-5.md), [second-reading-of-version-5](second-reading-of-version-5.md) | Attacks on that version, and a reading of its changes. |
| [second-reading-of-the-audit](second-reading-of-the-audit.md) | The audit on a loaded machine, and attacks on the time-out and the cup. |
| [attacks-on-version-7](attacks-on-version-7.md) | Attacks on the countersignature, on admissions beside holders, and on the races of version 6. |
| [attacks-on-holders](attacks-on-holders.md) | The same for holders and drops. |
| [attacks-on-kept-frames-and-queues](attacks-on-kept-frames-and-queues.md) | The same for what a strike keeps, lost prevotes and the longer extra delay. |
| [attacks-on-leases](attacks-on-leases.md) | Attacks on the league's leases, a record of it under faults, and a second reading of its changed tests. |
| [attacks-on-the-cliffs-and-the-grid](attacks-on-the-cliffs-and-the-grid.md) | Attacks on closed windows, thin lines, half pace and the grid, and a second reading of their changed tests. |
| [promises-on-earlier-versions](promises-on-earlier-versions.md), [promises-on-version-5](promises-on-version-5.md), [promises-with-holders](promises-with-holders.md), [promises-after-the-last-mends](promises-after-the-last-mends.md) | Real processes under faults, held to each promise. |
| [promises-on-every-transport](promises-on-every-transport.md), [promises-past-verdicts](promises-past-verdicts.md) | The same among 2 to 12, over iroh, ICE and TURN too, and the verdicts from before that. |
| [promises-with-the-new-time-out](promises-with-the-new-time-out.md) | The same on an overloaded machine, after the mends of the time-out and the cup. |
| [promises-of-the-league](promises-of-the-league.md), [promises-of-the-league-on-version-7](promises-of-the-league-on-version-7.md) | The same for the league, its upgrade and its stack, and then with leases, restores and the archive. |
| [promises-on-0366dbbc](promises-on-0366dbbc.md) | A small part of that check for version 7, with leases and the archive, and what is left of it. |
| [promises-on-version-7](promises-on-version-7.md) | That check for races, parties, tabs, guests and bots, with hung games and half pace, and again on the final code. |
| [full-size](full-size.md) | Real clients at up to 572 races, with the league at 2,500 results a second, through five faults. Nothing was lost, and a failover costs 45 s. An earlier run with six copies failed. |
| [where-the-time-goes](where-the-time-goes.md) | Real clients on 139 machines: each phase beside its limit, and what breaks first. |
| [separate-machines](separate-machines.md), [ggrs](ggrs.md), [baseline](baseline.md) | Comparisons. |
| [figures-of-version-7](figures-of-version-7.md), [final-figures](final-figures.md) | The figures on fresh seeds, beside their goals and earlier versions: of version 7, and of version 5. |
| [promises-on-9ac88b22](promises-on-9ac88b22.md), [promises-on-efde7019](promises-on-efde7019.md), [promises-on-8093685b](promises-on-8093685b.md), [promises-on-5b4cea25](promises-on-5b4cea25.md), [promises-past-runs](promises-past-runs.md) | The promises, checked on the releases of versions 5 and 6. |
| [version-6](version-6.md), [when-a-leaver-may-go](when-a-leaver-may-go.md), [one-more-word](one-more-word.md), [detours](detours.md), [sticks](sticks.md) | What is behind the fixes of version 6. |
| [join](join/README.md) | How two trees became version 7, and what was nearly lost: [the rules](join/the-rules.md), [the lab](join/checker-and-tables.md), [the model and the audit](join/model-and-audit.md), [sockets and folders](join/sockets-and-folders.md), [the transports](join/transports.md), [the lobby and the page](join/lobby-and-page.md), [the bindings](join/bindings.md), [the league](join/league.md) and [saved files](join/saved-files.md). |
| [second-reading-of-version-7](second-reading-of-version-7.md) | Each test, limit and checker that changed or went in that version. |
| [second-reading-of-links-and-lines](second-reading-of-links-and-lines.md) | Attacks by reading on the links, thin lines, closed windows and juries, and the tests that changed with them. |

## Decisions that were replaced

| page | what it was | replaced by |
|---|---|---|
| [sealing](sealing.md) | Each peer sealed a late stream on its own timer, and the log voted. | [verdicts](verdicts.md) and [roll](roll.md) |
| [seals](seals.md) | The log said where each lost stream ends. | [strikes](strikes.md) |
| [attacks](attacks.md), [liars](liars.md), [fault-search](fault-search.md) | Attacks on the first design, and its court. The lab's liars and search are still in use. | [roll](roll.md) |
| [undone-frames](undone-frames.md) | A screen showed unconfirmed frames until the jurors' answers were overdue. | [W4](bugs/W4-settled-frames-undone.md) |
| [giving-up](giving-up.md) | Peers resigned, and gave up a hopeless race together. | [W2](bugs/W2-ranked-last-for-giving-up.md) |
| [attacks-on-the-roll](attacks-on-the-roll.md) | Thirty-one attacks, mended one at a time. | [the argument](../docs/argument.md) |
