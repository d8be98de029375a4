# The bugs

One page for each: how it showed, what caused it, what was done, which test shows it, and what that cost. An open one has a test that is expected to fail, and a line in
[the known issues](../../docs/known-issues.md). [X](X-no-fix.md) has those with no fix. [costs](costs.md) measures all the fixes together, and [races](races.md) gives each simulated race before and after.

## A race gives a wrong answer

| bug | state | cost |
|---|---|---|
| [W1. A race is run twice, and two results verify](W1-a-race-is-run-twice.md) | fixed | No time in a race |
| [W2. A quorum that sleeps times out those who stayed awake](W2-a-suspend-is-a-pause.md) | fixed | After a suspend, that process's trace is ahead of the machine's monotonic clock by the time that it slept |
| [W2. Tabs that sleep rank the waiting player last](W2-a-tab-that-sleeps.md) | fixed, unless the date is set back in the sleep by about as long as that | Setting the clock is a pause |
| [W2. A seat that never failed gave up, and was ranked last](W2-ranked-last-for-giving-up.md) | fixed | Giving up takes 60 s, and not 30 to 35 |
| [W3. A sound seat was removed as divergent after one equivocation](W3-misled-seat-removed.md) | fixed, but for [W14](W14-fork-to-a-leaver.md) and [X6](X-no-fix.md) | A death at the line delays the result by the window: 10.2 s, where it was 1.6 |
| [W4. Settled frames were undone](W4-settled-frames-undone.md) | fixed, but for [X5](X-no-fix.md) | Lag goes from 8 frames to 12 on `world` and 16 on `edge`; without `strict` it was 11 and 10 when that was tried |
| [W5. One key could sign any ranking once the others had left](W5-one-key-writes-the-ending.md) | fixed, but for the payload | `Record` has a new field |
| [W6. A minority talked an honest seat out of the lobby](W6-talked-out-of-the-lobby.md) | fixed | A lobby of five with two seats that really have other settings takes a minute to end |
| [W7. Honest seats signed a finish whose hash they never had](W7-finish-signed-unseen.md) | fixed | `Tally` has a new field, so votes and results change |
| [W8. A valid void named an honest key](W8-honest-key-framed.md) | fixed | What a run signs changes |
| [W9. A false position kept a returning rival out, or made every clock jump](W9-false-positions.md) | fixed | Among three, the returning clock can be early, and the third seat is then put out for a moment ([R8](R8-steady-seat-put-out.md)) |
| [W10. An honest seat was timed out while it was heard](W10-timed-out-while-heard.md) | fixed | A liar that holds back the request of a process which has died again can start that seat's window afresh, once for each such process |
| [W11. `replay` confirmed a removal that the marks deny](W11-replay-confirms-too-much.md) | fixed, but for [X11](X-no-fix.md). A void's false removal after its standings is named, not rejected | A void race is played twice as far as its standings, and its roll once more if it has a removal |
| [W12. A divergent seat that stayed suspended was never removed](W12-divergent-while-suspended.md) | fixed | A seat that catches up over several checkpoints votes on fewer of them |
| [W13. A quitter kept its place, and seats believed what was in no log](W13-quitter-keeps-its-place.md) | fixed | None was seen |
| [W14. An equivocation that only a leaver sees doesn't void the race](W14-fork-to-a-leaver.md) | fixed, but for [X6](X-no-fix.md) | A leaver's process stays for two beats more for each such claim |
| [W15. A liar had an honest seat removed for one glitch](W15-one-glitch-and-a-liar.md) | fixed | In such a dispute a seat simulates each frame twice |
| [W16. A player who crossed the line and then left was ranked last](W16-crossed-while-out-and-left.md) | fixed | Its process stays until then, or until the race ends |
| [W17. One of two ran the race at 13 times its speed, and won](W17-a-duel-is-rushed.md) | fixed | A duel no longer makes up for a pause or an outage, and runs slow beyond 133 ms |
| [W18. `replay` confirmed a win for a seat that had crashed at 1 s](W18-replay-confirms-false-finishers.md) | fixed | None |
| [W19. A process that had been replaced took the seat back](W19-a-replaced-process-takes-the-seat-back.md) | fixed, unless the second launch is still heard after it has been admitted | If the new process dies after the old one has ended, the player has to launch a third |
| [W20. A player who quit while it was out kept its place, and could win](W20-quit-while-out.md) | fixed | Among three, if one of the other two dies at the finish, the leaver's removal leaves no quorum |
| [W24. A glitch that nobody contradicts goes into the result](W24-a-glitch-that-nobody-contradicts.md) | fixed, but for a liar in a duel with slow physics or on a busy machine, and a fault that lasts | A player who is left alone simulates each frame twice |
| [W25. The votes of removed seats could hide from a seat that it was misled](W25-removed-seats-vouch-for-inputs.md) | fixed | None seen |
| [W26. A player who was out, and quit in a freeze near the line, kept its place](W26-quit-while-out-in-a-freeze.md) | fixed | The result waits a window for such a quitter, and a seat that dies at the line while it is out is last |
| [W27. Two inputs for one frame didn't void the race if their signer was out](W27-a-fork-while-suspended.md) | fixed | A new part, in version 6 |
| [W30. A divergent seat's wrong mark was cleared by the snapshot that it loaded](W30-a-loaded-snapshot-clears-a-wrong-mark.md) | fixed | Two glitches in successive intervals remove a seat that runs behind, as they do any other |
| [W34. A new process took old reports for the state of the race](W34-old-reports-to-a-new-process.md) | fixed | A new process that hears no quorum may halt a little later |
| [W45. A seat came back with an early clock, and a good line lost inputs](W45-back-with-an-early-clock.md) | fixed | None measured |
| [W47. Liars who left together could remove an honest seat](W47-leavers-outvote-the-rest.md) | fixed | None |
| [W40. A restart could still undo a settled frame](W40-a-restart-undoes-a-settled-frame.md) | fixed | [R22](R22-new-process-may-not-halt.md) is a little wider |
| [X10. One glitch in a duel left no result](X10-glitch-in-a-duel.md) | fixed | A cheat in a duel can have its rival simulate each frame twice |
| [W46. One liar kept a quitter's seat](W46-a-liar-keeps-an-absent-seat.md) | fixed | [Version 6](../version-6.md) |
| [W47. Liars who left together could remove an honest seat](W47-leavers-outvote-the-rest.md) | fixed | [Version 6](../version-6.md) |
| [W204. In Bevy, a second race ran on the first race's level](W204-bevy-last-level-stays.md) | fixed | Two games that run at once run `RollbackStartup` at each change of turn |
| [W205. One liar's frame let a quitter keep its place](W205-a-liar-dates-a-quit.md) | fixed | Where too few honest seats report, a quit is dated by the frames that its own peer has decided |
| [W206. Among three, one glitch and one cheater gave the wrong winner](W206-a-glitch-in-a-finishers-record.md) | fixed | Among three, a seat that leaves after someone has crossed the line stays until the next checkpoint, or the finish, and a rerun |
| [W207. Seats 8 to 11 could sign two inputs while out, and void nothing](W207-a-fork-of-a-high-seat.md) | fixed | None for eight seats or fewer |
| [W208. A busy button swallowed the others' presses](W208-a-wheel-swallows-presses.md) | fixed | While the queue is full, a press can share a frame with one of another button that came before it, or pass it |
| [W209. In Bevy, rollbacks made final messages of what never happened](W209-bevy-phantom-messages.md) | fixed | An observer can no longer give a restored entity an unregistered component |
| [W210. In Bevy, a clone took over its original](W210-bevy-clone-takes-the-copy.md) | fixed | None |
| [W211. Beside `rulings.json`, `replay` exited with 0 for damaged files](W211-replay-hides-a-bad-file.md) | fixed | None known |
| [W253. A duellist whose game hung signed a false place](W253-a-hung-duellist-takes-a-word.md) | fixed, but for its own place in a hang of over 45 s | A duellist who leaves waits for its rival's game to come back |
| [W254. A result that could not be read was taken for none, and a past race for a new one](W254-a-read-error-passes-for-absence.md) | fixed | None known |
| [W257. A tab said "No result" of a race that had one](W257-a-tab-misses-the-result.md) | fixed, for as long as any rival is there | A tab on its result keeps one socket to a standing server for as long as it is open |
| [W259. A spectator who reloaded was told "No result"](W259-a-spectator-reloads.md) | fixed | None |
| [W267. A race that starts with a ranking got a result that its replay rejects](W267-over-before-it-begins.md) | fixed | `SetupError` has one more variant |
| [W268. A restarted game was told that it had signed input 0 for old frames](W268-told-of-inputs-it-never-gave.md) | fixed | None |
| [W312. Paused virtual machines rank those who waited last](W312-paused-machines.md) | fixed if the date shows the pause, and open if no clock does | One more reading of a clock in each call |
| [W313. One glitch that repeats removes a player whose state is big](W313-a-glitch-in-a-big-state.md) | fixed in part | A repair hashes its own state once more |
| [W314. Two restarts undid frames that the dead had settled](W314-two-restarts-undo-frames.md) | fixed, but beside new processes that have given no word, and leavers whose games have hung | A result is given up for safety |
| [W315. A liar hid a standstill, and the seat that gave up was last](W315-a-paced-backlog.md) | fixed | After a long standstill, a seat that is out won't time out one that it has not heard since |
| [W316. A seat that lacked a strike gave up on a race that went on](W316-a-strike-that-never-comes.md) | fixed | A peer that never gets the log stays for as long as the race moves |
| [W420. Liars could hide a standstill from a new process](W420-liars-hide-a-wait.md) | fixed | With so few reports, a liar or a clock that has jumped can make a new process withhold its vote on a time-out |
| [W421. A seat that was out at the finish, and dead before it, kept its place](W421-dead-before-the-finish.md) | fixed | None if the seat votes on the last frame |
| [W503. A racer showed a spectator false frames for a whole race](W503-false-frames-for-a-whole-race.md) | fixed | If an honest feed skips four certificates running, its spectators jump ahead to a snapshot |
| [W504. A finished result verified with a made-up proof in it](W504-a-finish-with-a-made-up-proof.md) | fixed | None |
| [W620. A quitter that was resumed for the last frame won](W620-a-quitter-resumed-in-the-last-frame.md) | fixed | A byte or three for each seat in a snapshot |
| [W621. A witness that crashed took the second input with it](W621-a-crash-loses-half-a-proof.md) | fixed, if it comes back with its disk. The rest is [X6](X-no-fix.md) | A replay has a new kind of line, and the claims of a stall twice |
| [W622. `replay` called an honest seat's inputs forged](W622-replay-accuses-an-honest-seat.md) | fixed | None |
| [W624. Three liars of five could time out an honest seat](W624-most-of-a-shrunken-race-accuse.md) | fixed, and never released | W46 is open again where a race has shrunk far, as from eight to six or five |
| [W667. A page that drew slowly merged taps into holds](W667-a-slow-page-merges-taps.md) | fixed | None |
| [W820. Loose claims made memory grow, and the bound on that lost halves of proofs](W820-a-bound-on-memory-loses-half-a-proof.md) | fixed, and never released | One more allocation for each claim |
| [W901. `replay` of several folders ran past its rulings, to a state that nobody had](W901-replay-ran-past-its-rulings.md) | fixed | `Rulings::run` wants the writer's own file first |
| [W1000. A hung game that still hands in its controls keeps its seat](W1000-controls-hide-a-hung-game.md) | fixed | None |
| [W1001. On a busy machine a hung game keeps its seat](W1001-a-hang-is-timed-in-ticks.md) | fixed | None |
| [W1087. In a repair, the screen went back by seconds](W1087-a-repair-rewinds-the-screen.md) | fixed | One more copy of the state, from such a load on |
| [W1092. A duel ran on for over 5 s with no certificate, once its rival had quit](W1092-a-duel-runs-on-once-its-rival-has-quit.md) | open | None |
| [W1501. A removal is dated by a snapshot, and `replay` rejects the result](W1501-a-removal-dated-by-a-snapshot.md) | open | None |

## Data is lost, or a program crashes, hangs or can be attacked

| bug | state | cost |
|---|---|---|
| [D1. A second race in a data folder destroys the first one's result](D1-a-second-race-destroys-the-first.md) | fixed | Two more files in a folder, and one synced write at the launch, off the race's threads |
| [D2. Two processes of one seat ruin the replay](D2-two-processes-ruin-the-replay.md) | fixed | None that was measured |
| [D3. A result or a key is reported that is not synced](D3-reported-but-not-synced.md) | fixed | A few syncs, none on a thread of a race |
| [D4. A rival panics a seat's WebRTC, and a spectator kills a feed or stalls its racer](D4-rival-panics-webrtc.md) | fixed, for native seats | A thread for each racer who feeds, and up to a beat before a spectator's ask is read |
| [D5. A host fork-bombs its guests, and one guest ends the lobby for all](D5-host-forks-guest.md) | fixed | None for an honest lobby |
| [D6. A host shows each guest another "verified" winner](D6-host-swaps-names.md) | fixed | A race's name is 35 letters longer |
| [D7. A player who hid its address reveals it by the documented rejoin](D7-rejoin-reveals-address.md) | fixed. One whose data folder tells nothing at all is refused, unless the relay is public | Everyone who uses that ticket with that data folder hides from then on |
| [D8. A stranger fills the introducer, drowns a lobby, or aims a feed at others](D8-introducer-and-feed.md) | fixed, but for a first datagram, which has no fix | A racer reads about 26 spectators' asks a second through the introducer, where it read 50, so a crowd finds its places more slowly |
| [D8. A stranger fills the memory of anyone who races over iroh](D8-unread-streams-over-iroh.md) | fixed | A lobby's stream carries at most 256 KiB in a round trip, far more than it needs |
| [D9. A game with no vsync, or a `free` from a callback, hangs its player](D9-a-player-hangs.md) | fixed | A game gets at most 10,000 refreshes a second |
| [D9. Races that never ended](D9-races-that-never-end.md) | fixed | A race that runs at under eight frames a second is given up, where it was two |
| [D9. A spectator or a guest waits for ever](D9-spectator-and-guest-wait.md) | fixed | A follower who comes over half an hour early has to open the link again |
| [D10. A setting, a replay or one socket error crashes a program](D10-settings-replays-and-socket-errors.md) | fixed | A game can't wait for more than a day |
| [D11. A crashed tab loses its seat, a crashed host strands its guests, and a feed withholds its result](D11-tab-host-and-feed-crashes.md) | fixed | Half a second more to take up a closed tab's seat |
| [D12. Two of five could aim a peer at any address](D12-address-from-a-minority.md) | fixed | Among five or seven, one more seat must know a new address |
| [D12. Smaller faults of `host`, `join`, `watch` and the page](D12-online-commands.md) | fixed | A guest whose host has crashed is told 15 s later than before |
| [D12. Small faults of the native libraries](D12-small-native-faults.md) | fixed | A leaver whose disk is stuck may go with its record unsaved, and has been told so |
| [D13. An upgrade made saved results unreadable, and an older peer was not told why it could not race](D13-old-files-and-old-peers.md) | fixed | About 1,400 lines that must be kept |
| [D13. An older spectator calls an honest feed a liar, and an older page is ranked last](D13-older-spectators-and-guests.md) | fixed | Links change, and are ten letters longer |
| [D13. The league's side of an upgrade](D13-the-league-in-an-upgrade.md) | fixed | Once a league is upgraded, its players must upgrade to race, and it can go back only by a backup |
| [D20. With no relay, two players who have each restarted never link again](D20-restarts-lose-each-other.md) | fixed | Whoever knows a key knows its likely port |
| [D21. A guest rejoins in the seat of one that died earlier on its machine](D21-rejoin-takes-a-dead-seat.md) | fixed | None |
| [D22. A spectator that is paused for 3 s gets no feed for 35 s](D22-dead-link-takes-the-handshake.md) | fixed | Each datagram is shown to all of an endpoint's connections, and not to half of them on average |
| [D23. WebRTC gives a link up after 40 s, and a race now waits for 60](D23-a-link-is-given-up-before-the-race.md) | fixed | A link whose other end has vanished is kept for 35 s longer |
| [D24. A disk that is slow to wake costs a rejoiner its seat](D24-a-slow-read-costs-the-seat.md) | fixed | A newcomer whose disk can't even be read comes to the lobby 6 s later |
| [D25. A host can give its guests' race any name](D25-a-host-names-the-race.md) | fixed | None |
| [D26. A fleet's host that is run again overwrites its record with a worse one](D26-a-fleet-overwrites-its-record.md) | fixed | A joined replay can have some inputs twice |
| [D27. A guest gives up on its host after 6 s, and not 15](D27-a-guest-gives-up-early.md) | fixed | A guest with the ticket of a lobby that has closed is told after the stated 15 s |
| [D28. A guest who crashed in the last race is kept from the next lobby for a minute](D28-a-crashed-guest-waits-a-minute.md) | fixed | Such a guest is in the next lobby after 10 s |
| [D29. A native host gives out the card before it has stored it](D29-a-card-goes-out-unsaved.md) | fixed | A race starts later by the time that the guests' disks take, which used to pass beside the host's |
| [D40. A spectator hung up a link that it could not make again](D40-spectator-hangs-up-its-last-link.md) | fixed | An idle link's keep-alives, for as long as the introducer is gone |
| [D41. A guest that rejoined without `--name` was refused, and ranked last](D41-rejoin-without-the-name.md) | fixed | One more small file for each guest, and one sync |
| [D42. A spectator hung up its last link while the introducer was silent](D42-a-silent-introducer.md) | fixed | The keep-alives of two more links at most, each 2.5 small datagrams a second |
| [D43. A feed that restarted with its result saved never gave it to its spectators](D43-a-restarted-feed-keeps-its-result.md) | fixed | Such a process stays 5 to 30 s longer, as any feed does after a race |
| [D44. `kill -9` and then `join` at once was told that the race had started without it](D44-join-before-the-kill-is-through.md) | fixed, but for two lost seats of one name | A second player on the machine of one who is racing is told 4 s later that the race has started, or 8 s if a third there has no card |
| [D45. A rejoiner left a race that still kept its seat](D45-a-rejoiner-walks-out.md) | fixed | As D28 |
| [D46. A rejoiner missed the next lobby if the host was still looking at the result](D46-host-on-the-result-screen.md) | fixed | As D28 |
| [D47. A host that was paused while bots took their seats lost all its guests](D47-host-paused-while-filling.md) | fixed | If a guest dies or quits then, the race starts 5 s later than it did |
| [D48. A seat on WebRTC was removed when its machine changed address](D48-a-new-address.md) | fixed | One short letter a second while a link is down |
| [D49. A slow read hid a seat's own saved result](D49-a-slow-read-hides-the-result.md) | fixed in part: for a read of up to a minute | `Player::start` can take 4 s longer on such a disk |
| [D50. A spectator that was paused for over 30 s gave up as it woke](D50-a-paused-spectator-gives-up.md) | fixed | A spectator that is seldom run, as in a hidden tab, takes longer to give up on a dead race |
| [D51. A browser that crashed and restored its tabs lost the host's seat](D51-a-restored-tab.md) | fixed | A reload waits for the database, 4 s at most |
| [D52. The copy of a tab took over its seat](D52-a-duplicated-tab.md) | fixed | A reload takes half a second longer |
| [D53. `watch --result` on a stuck disk never showed the verdict, and only SIGKILL ended it](D53-a-spectator-on-a-stuck-disk.md) | fixed | A disk that needs longer does not get the result |
| [D54. A player who raced through the relay was removed after a cut of 7 s](D54-a-cut-behind-the-relay.md) | fixed, but for a long cut far from the relay | A hop over loopback for each relayed datagram, one listening port there, and a bare connection to the relay every 1.5 s at most while nobody answers |
| [D55. The bots of a player who hid by a guess left a note that it had chosen to](D55-bots-note-a-guess.md) | fixed | None |
| [D56. The C example could not find a result that a later race had moved aside](D56-already-over-but-where.md) | fixed | None |
| [D57. A native seat on WebRTC was removed when its router changed address, or its TURN server restarted](D57-stun-and-turn-are-never-renewed.md) | fixed | Up to three small requests to each server every 2 s, while a seat is missing or a spectator is being linked |
| [D58. Seats were removed when their relay was down for 8 s behind a port forwarder](D58-a-relay-behind-a-front.md) | fixed in a race. A lobby still backs off behind a front that answers in the relay's place | Four calls a second to such a front, for each connection that iroh wants |
| [D59. A tab that hosted, and was hidden for a minute, lost all its guests](D59-a-hidden-host-tab.md) | fixed | One worker for each tab with a seat |
| [D60. A relayed player was removed when its IPv6 stopped, though IPv4 worked throughout](D60-only-the-dead-address.md) | fixed | A sound connection that has been silent for 1.5 s is made anew if the relay's other address answers a quarter of a second sooner |
| [D61. A spectator that waited for a race, and was paused for a minute, gave up as it woke](D61-a-paused-follower-gives-up.md) | fixed | A follower that is seldom run, as in a hidden tab, takes longer to give up |
| [D62. A restarted peer of `skidline race` did not pass on the result that it had saved](D62-race-keeps-a-saved-result.md) | fixed | A race with such a restart ends up to 11 s later |
| [D70. A rival's many files could make `replay` hang](D70-many-replays-hang-replay.md) | fixed | None |
| [D71. `fleet gather` dropped one of two records of a seat](D71-gather-drops-a-record.md) | fixed | Such a race can't be gathered whole |
| [D72. `league bots --out` refused to run twice in one folder](D72-bots-refuse-a-second-run.md) | fixed | None |
| [D80. A key that `roster --out` replaced was kept readable by all](D80-a-kept-key-is-readable.md) | fixed | None |
| [D81. A guest by the link whose address changed in the lobby was ranked last](D81-a-new-address-in-the-lobby.md) | fixed | A host, a feed or a follower that hears nothing sends one short letter a second |
| [D82. A copy of the host's tab, made on the result screen, holds up the next lobby](D82-a-copy-of-the-hosts-result.md) | fixed | None |
| [D83. With a guest who hid and a guest by the link, the race could not spare its host](D83-a-hider-and-a-guest-by-the-link.md) | fixed in part: for one who hides | The two can't race together, not even one who hides only because its disk says nothing ([D7](D7-rejoin-reveals-address.md)) |
| [D84. A lost punch leaves a link on the relay for a minute](D84-a-lost-punch.md) | fixed |  |
| [D85. On a shared data folder, `join --name` took another player's seat, or its own too late](D85-a-seat-under-another-name.md) | fixed | One who comes back under another name, or mistypes it, is told that the race has started, and must try again in time |
| [D86. After a long outage of the server, a player who rejoins among Firefox tabs is removed](D86-firefox-is-slow-to-dial-again.md) | fixed in part: for a server that refuses calls at once, or whose front answers for it | In Firefox, one `HEAD` request for each endpoint, and two a second in a long outage |
| [D87. A host whose tab has long been hidden loses its guests if its address changes](D87-a-hidden-host-moves.md) | fixed | One more turn of the switchboard a second |
| [D90. While a game hung, a stranger's junk filled its memory](D90-junk-fills-a-hung-games-memory.md) | fixed | A short lock between a player's two threads |
| [D100. The page loses results, and saves replays that don't play](D100-the-page-loses-results.md) | fixed | The page runs the race once more at the finish, on its own thread |
| [D101. An ICE address that a browser refuses has that guest ranked last](D101-an-address-that-a-browser-refuses.md) | fixed | Some addresses that were taken are refused |
| [D201. One QUIC hello aborts a player](D201-one-hello-aborts-a-player.md) | fixed | Upload on far links: see that page |
| [D202. A player's new address crashes its rivals](D202-a-new-address-crashes-rivals.md) | fixed | That of D201 |
| [D203. A pinned league key that could not be read was replaced by the server's](D203-an-unreadable-pin-is-replaced.md) | fixed | `join --league` also ends if it can't list its races |
| [D212. Two seats in one folder wrote over each other's record and state](D212-two-seats-in-one-folder.md) | fixed | The earlier seat's record is no longer at the path that it was told |
| [D217. No Bevy game could replay its races of protocol 4](D217-bevy-old-replays.md) | fixed | One more provided method of `Game` |
| [D231. After a TURN outage, native seats never use it with each other again](D231-a-lapsed-turn-permission.md) | fixed | A server that refuses an address is asked again with each of ICE's checks of it, about once a second |
| [D235. A relayed player is removed after its Wi-Fi drops, if the relay has a name](D235-a-relays-name-cannot-be-looked-up.md) | fixed | If a relay has moved and the lookup is slow, its old address is dialled once more |
| [D236. QUIC floods a clean uplink](D236-quic-floods-a-clean-uplink.md) | fixed | That of D201 |
| [D237. `join` beside a frozen game was refused its seat](D237-join-beside-a-frozen-game.md) | fixed | Among players who share a folder and give no names, a latecomer can take a frozen seat as it can a dead one (D85) |
| [D238. A second launch got past the lock, in three ways](D238-a-second-launch-gets-past-the-lock.md) | fixed | One more thread |
| [D242. A leaver's replay did not run](D242-a-leavers-replay.md) | fixed | One more synced file as a player leaves or gives up |
| [D243. A feed that holds back leaves before it has sent the end](D243-a-held-back-feed-leaves-early.md) | fixed | A spectator who never acknowledges can keep a racer that holds back for that much longer, and another spectator for 150 s, where it was 30 |
| [D244. In C#, a broken peer was not disposed of](D244-broken-peer-is-not-disposed.md) | fixed | None |
| [D245. A duellist that repairs a glitch saves one state of two](D245-a-duel-saves-one-state.md) | fixed | None |
| [D246. A dead host's server keeps the next host from starting](D246-a-dead-hosts-server-keeps-its-port.md) | fixed | That error comes 5 s later |
| [D248. `report --out` destroyed a key file](D248-out-destroys-a-file.md) | fixed | None known |
| [D249. A taken port hid a saved result, and in C a taken seat](D249-the-port-comes-first.md) | fixed | None known |
| [D250. One stuck disk delayed the printed result by 10 s](D250-a-late-verdict.md) | fixed | The count of rollbacks now comes after it |
| [D251. `watch` refused two racers' links](D251-two-follow-links.md) | fixed | 2 s for each player who does not answer |
| [D255. A proof of cheating was never handed in, or was left out of a fleet's record](D255-a-proof-is-left-out.md) | fixed | A record has one name for each seat's proof |
| [D258. A guest whose host had gone had no way to another race](D258-no-way-on-without-the-host.md) | fixed | None |
| [D260. `skidline replay` refused the page's replay](D260-replay-refuses-the-pages-file.md) | fixed | None |
| [D261. A reload changed a kept race](D261-a-reload-changes-a-kept-race.md) | fixed | None |
| [D264. A thumb that was held over the line pressed "Race again"](D264-a-held-thumb.md) | fixed | None |
| [D265. A tab that was hidden over the finish had no times](D265-no-times-after-a-hidden-finish.md) | fixed | Such a tab runs the race twice more |
| [D266. A C or C# program of another release corrupted its memory](D266-programs-of-another-release.md) | fixed | Programs built for `5b4cea25` are refused too, since nothing tells them from those of `96d1da74` |
| [D308. A seat that forged source addresses aimed its rivals' uplinks at anyone](D308-a-forged-source-aims-the-uplinks.md) | fixed | A seat on a new address is answered one round trip later |
| [D317. A result that the disk refused was never handed in](D317-an-unsaved-result-is-not-handed-in.md) | fixed | Such a paper stays in memory until the process ends |
| [D318. The page's kept races were out of reach once `host` had ended](D318-kept-races-out-of-reach.md) | fixed | None |
| [D320. A slow disk lost a record or a spectator's result, and a pause misfiled results](D320-a-slow-disk-loses-a-paper.md) | fixed, but on Windows only for a mover that is killed | A long line on standard error |
| [D321. Strangers can fill the introducer, or starve a feed](D321-strangers-fill-the-introducer-or-a-feed.md) | open |  |
| [D324. Lengths show each press, a stolen key opens old captures, and a name can look like another's](D324-what-encryption-and-names-leave-open.md) | open |  |
| [D333. The next race starts with a newcomer in a regular's place](D333-a-newcomer-takes-a-regulars-place.md) | fixed | If a regular has gone for good, the host must start the race, even if a newcomer has come |
| [D338. An early result of version 4 with a quitter did not replay](D338-early-results-of-version-4.md) | fixed, but files from before version 3 are not read | A result of a later build of version 4 is confirmed too if a quorum signed it by the earlier rule |
| [D400. A late confirmation of a handshake aborts a player](D400-a-late-confirmation-aborts-a-player.md) | fixed | At 30% loss about 3% of new connections are dialled again |
| [D402. A stranger who skips packet numbers on several paths aborts a player](D402-gaps-on-many-paths-abort-a-player.md) | fixed | Each such panic prints a backtrace |
| [D442. A saved result was reported with its replay unsynced](D442-a-reported-result-leaves-its-replay-unsynced.md) | fixed | One more sync, of a second at most |
| [D443. One lost roster kept a fleet's host out of all its races](D443-one-lost-roster-stops-a-host.md) | fixed | None known |
| [D480. The Bevy example panicked with nine seats](D480-snowballs-of-nine.md) | fixed | Its state is longer, so it is another game than the last release's example: the two don't race together |
| [D481. Going back to an old tab destroyed a kept result](D481-an-old-tab-destroys-a-result.md) | fixed | None |
| [D482. From the second lobby on, a guest's page gave up after 15 s](D482-a-guest-gives-up-early.md) | fixed | Such a tab keeps a native host's server up for that long |
| [D483. `join LINK --feed` fed nobody if a tab hosted](D483-no-feed-in-a-tabs-race.md) | fixed | None |
| [D501. One stranger makes a spectator give up beside an honest feed](D501-a-stranger-leads-a-spectator-round.md) | fixed | A descent that takes over 10 s, as past seven dead spectators, is begun again |
| [D502. A feed at 92% of the pace is never left](D502-a-slow-feed-is-never-left.md) | fixed | An honest feed is left too, each time that its race has lost 5 s for good |
| [D505. A long result never reaches a spectator's spectators](D505-a-long-result-never-reaches-spectators.md) | fixed | It changes the feed, in version 6 |
| [D506. In the window, the button stuck when the focus went](D506-the-button-sticks.md) | fixed | None |
| [D507. A host who held Enter began the next race without its guests](D507-a-held-enter.md) | fixed | None |
| [D508. Some of the page's messages mislead](D508-messages-that-mislead.md) | fixed | None |
| [D623. One replay with zeros in it stopped `replay`](D623-zeros-in-a-replay.md) | fixed | None |
| [D660. In C#, a second `Dispose` or `Abandon` crashed the process](D660-a-second-dispose-crashes.md) | fixed | `Dispose` can throw, once the peer is gone |
| [D663. On a stuck disk the page never loaded, and never said that a result is not kept](D663-the-page-on-a-stuck-disk.md) | fixed | None but the wait, which [R864](R864-a-tab-waits-for-its-disk.md) spares a tab that rejoins |
| [D664. The page saved no late proof](D664-the-page-drops-a-late-proof.md) | fixed | None |
| [D680. A restarted player's record can be one checkpoint old](D680-a-record-lacks-its-last-standings.md) | fixed | None |
| [D700. A stranger had a spectator call an honest feed a liar](D700-an-honest-feed-is-called-a-liar.md) | fixed | Such a spectator loads a snapshot that it could have done without |
| [D704. `peer --trace` added to a key or a result](D704-a-trace-spoils-a-key.md) | fixed | None |
| [D705. On a stuck disk, handing in failed though the league had confirmed the paper](D705-a-stuck-disk-hides-a-receipt.md) | fixed | None |
| [D823. Every probe was answered](D823-every-probe-was-answered.md) | fixed, and never released | None |
| [D824. The record of spikes overwrote any file of its name](D824-spikes-overwrite-a-file.md) | fixed | Beside such a file no spikes are remembered |
| [D863. Beside a woken game, `join` after a crash is refused, and the seat is out for over 10 s](D863-a-launch-beside-a-woken-game.md) | open | None |
| [D902. After a split, the duellist who was left alone saved no state](D902-the-last-duellist-drops-its-state.md) | fixed | None |
| [D1040. A takeover of a data folder failed when another taker's move ended late](D1040-a-move-ends-after-its-door-is-shut.md) | fixed, but for a move that the system holds up for a whole takeover | None |
| [D1042. A launch that was paused for half a second got past the seat's lock](D1042-a-paused-launch-gets-past-the-lock.md) | fixed | None |
| [D1082. Feeds that withhold only the result can cost a spectator the result](D1082-feeds-that-withhold-the-result.md) | open | None |
| [D1086. A player who crashed, and never got back, can't run its own replay](D1086-a-crash-leaves-no-rulings.md) | open | None |
| [D1410. Two seats in one folder write one trace](D1410-two-seats-share-a-trace.md) | open | None |
| [D1090. After a glitch at the finish, only the wrong state may be saved](D1090-one-state-of-a-glitch-at-the-finish.md) | open | None |

## The league

| bug | state | cost |
|---|---|---|
| [L1. The league's backup had none of its results, and an empty or old database answered as the league](L1-backup-has-no-results.md) | fixed, but for a wait that has no fix | A league whose key comes from `keygen` needs `init` once |
| [L2. One address made a rating NaN, and other people's races were then never counted](L2-rating-not-a-number.md) | fixed | A new column, so `a830270` won't start on a database that this version has opened |
| [L3. A redirect from the accounts admitted anyone](L3-redirect-admits-anyone.md) | fixed | Players use the same client, so `--league` and `--accounts` must be the final URL |
| [L4. One liar had honest players fined for a race that never started, and quitters chose a race's standings](L4-fined-for-a-race-that-never-started.md) | fixed | A record has two new fields, `claims` and `racers` |
| [L5. A rival's receipt passed for yours, an old call for a new one, and the saved receipt was unsigned](L5-a-rivals-receipt.md) | fixed | A receipt has two more fields, and `result.receipt.json` is now `{"text", "signature"}` |
| [L6. One paused copy stopped all matching, and a copy never recovered from a database that hung](L6-a-paused-copy-stops-matching.md) | fixed | One more round trip each time that a connection is given back, and a small write for each `/health` |
| [L7. A long result was refused, a paper with a receipt was dropped, a bar outlasted its reason, and one life was matched twice](L7-papers-refused-or-dropped.md) | fixed, but for what free keys can store, which has no fix | A proxy must let longer bodies through |
| [L8. One key was called to any number of races, dodged for free, or stopped every race from one address](L8-one-key-in-many-races.md) | fixed, but for what free keys can do, and for a race that runs over its time | The players of a race that is called off wait until 72 s after the call, by default, and not 21 s |
| [L9. A player who was cut off at the start was told that the race was called off, and was rated last](L9-called-off-while-it-runs.md) | fixed | A race that too few came to is called off after about 21 s, and not 11 |
| [L10. With a full, read-only or slow disk, `join --league` neither rejoined nor handed in](L10-a-players-full-disk.md) | fixed | None known |
| [L11. In an abandoned race, those who stayed were fined if they signed their records at different times](L11-those-who-stayed-are-fined.md) | fixed | Quitting can lock in a lead ([L21](L21-quitting-can-lock-in-a-lead.md)) |
| [L12. A paused copy had its waiting players called, marked as no-shows and barred](L12-barred-for-a-paused-copy.md) | fixed | A league that takes over 2 s to answer, beyond the 3 s that it holds a request, is asked twice |
| [L13. A player who gave up on a paused quorum was fined as the quitter](L13-fined-for-outwaiting-a-pause.md) | fixed | Quitting can lock in a lead ([L21](L21-quitting-can-lock-in-a-lead.md)) |
| [L14. The league's own outage used up a hearing, and the signers of a result were fined](L14-an-outage-ends-the-hearing.md) | fixed | Two small reads and writes a second for each copy, and three new columns |
| [L15. Confirmed results were lost if PostgreSQL's `synchronous_commit` was turned off under a running copy](L15-a-reload-loses-results.md) | fixed | A server's `local` or `remote_write` is raised to `on`, so commits wait for a synchronous standby's disk |
| [L16. A copy that was paused as it started kept every other from starting](L16-a-paused-start-blocks-every-start.md) | fixed | A copy that is paused for 10 s just then fails to start |
| [L17. In a folder that several races share, the league was sent no paper, or another race's](L17-the-wrong-paper-or-none.md) | fixed | `of_race` returns a `Result` |
| [L18. With a stuck disk `join --league` missed its race, and after a refusal it kept its papers](L18-the-outbox-holds-up-the-queue.md) | fixed | One more thread |
| [L19. On SQLite, matching a long queue kept requests waiting until they failed](L19-matching-starves-sqlite.md) | fixed | None known |
| [L21. Quitting can lock in a lead](L21-quitting-can-lock-in-a-lead.md) | open, and has no fix that fines nobody without proof | None |
| [L22. The last key of a race could undo it for free](L22-the-last-key-undoes-a-race.md) | fixed | It rewords P55: two results undo a race only from where their logs part |
| [L23. A long result got no receipt over a thin uplink](L23-a-long-paper-on-a-thin-uplink.md) | fixed, while the league has a place for a slow sender | Slow bodies can hold 280 MB of a copy, and a proxy must pass a body on as it comes |
| [L24. A member that stopped driving pinned the standings of an abandoned race](L24-a-pinned-lead.md) | fixed | A bit in each checkpoint vote |
| [L25. The last key of a race could still undo it, by its teams or a void](L25-the-last-key-writes-the-teams.md) | fixed | A game's teams can't change in a race |
| [L26. A rival on the path could change the inputs in a record, and turn its defeat into a win](L26-a-records-inputs-are-not-signed.md) | fixed | A hash in each record |
| [L27. After an upgrade, the same record rated its race anew](L27-an-old-record-again.md) | fixed | None |
| [L28. Across a restore, a request was good twice, and one life was called twice](L28-twice-across-a-restore.md) | fixed for requests, and open for a life that asks again | A request that is on its way as a copy starts is made twice, and so is the first of a client whose clock is behind |
| [L29. A second restore during the recovery from a first could go unnoticed](L29-a-second-restore.md) | fixed | A folio in each receipt |
| [L30. The last few keys could leave the winner out of a void or a record](L30-the-last-few-leave-the-winner-out.md) | fixed | A page may show places such as 1, 2, 2, 2 |
| [L31. The last key could have a no-show rated last](L31-a-no-show-is-written-in.md) | fixed | One more reading of each result's log |
| [L32. After a restore, a rival's hand-in hid the loss of an older race](L32-a-rival-hides-a-loss.md) | fixed | A folio in each receipt |
| [L33. A record of a finish was rated without its draws and teams](L33-a-ruled-finish-loses-its-draws.md) | fixed | One more reading of that record's log |
| [L34. One race settled a rating](../ratings.md) | fixed | The board ends up to 4 pairs in a hundred less true, and a settled score is 4.5 lower |
| [L35. A race's page said false things, and its check failed](L35-the-race-page.md) | fixed | A page reads its race's papers, and each name has a row |
| [L36. Five faults of a league in service](L36-faults-in-service.md) | fixed, but that the league does not assign relays | One more connection to the database |
| [L37. A proof that came after the finish cost the cheater nothing](L37-a-late-proof.md) | fixed | One more route |
| [L213. A cancelled wait for the standby got a receipt](L213-a-cancelled-wait-is-confirmed.md) | fixed | On PostgreSQL, one more commit for each batch of lookups that finds a result, and for each batch that hands out calls |
| [L214. A receipt named a folio from before its paper](L214-a-folio-older-than-its-paper.md) | fixed | A record or proof that comes again costs a write |
| [L215. A player with 4,000 old receipts never found out a loss](L215-a-veteran-finds-no-loss.md) | fixed | By arithmetic, 6,000 receipts take 5 minutes online to look through, and 20 to renew |
| [L216. A ranked player who had rejoined could not give its race back after a restore](L216-a-rejoiner-has-no-call.md) | fixed | One sync before the start, which waits for a second at most |
| [L218. The last seat erased a race that it had lost](L218-the-last-seat-erases-a-race.md) | fixed, but for dead heats | A dead heat in such a race is not rated until its result comes |
| [L219. A league that was cut off rated by a quitter's record](L219-a-league-that-is-cut-off.md) | fixed | A league with no visitors looks like one that is cut off |
| [L220. A quitter's defeat was erased if its rival left too](L220-a-defeat-that-no-paper-shows.md) | fixed | One more file for such a race |
| [L221. A healthy copy answered from a primary that had been replaced](L221-answers-from-a-replaced-primary.md) | fixed | On PostgreSQL each read of a page costs a commit, and pages are 503 while the standby is down |
| [L222. A late proof inside a record lifted everyone else](L222-a-proof-in-a-record-lifts.md) | fixed | A cheater who is caught in a race that has no quorum left keeps its place, with a fine and no win |
| [L223. A player was called after it had left the queue, and then barred](L223-called-after-leaving.md) | fixed | None |
| [L224. A late result took an uncertainty below 3](L224-an-uncertainty-below-three.md) | fixed | None |
| [L225. A player who first raced in an upgrade was never found by name](L225-a-player-is-never-found-by-name.md) | fixed | Each copy reads 500 players every 2 s, so a round of a million takes 67 minutes |
| [L226. The first copy of a result decided who was fined, and three false results shut out the true one](L226-the-first-results-decide.md) | fixed | Each copy with a new signature is verified and filed: up to eight for a race, where one was |
| [L234. One stray file stopped every ranked rejoin](L234-a-stray-file-stops-the-rejoin.md) | fixed | None known |
| [L239. A proxy's page about an outage ended `join`](L239-an-outage-page-ends-join.md) | fixed | With a URL that leads to some other server, `join` waits and says why |
| [L240. While the standby was down, copies took every connection](L240-copies-take-every-connection.md) | fixed | Two more statements for each new connection |
| [L241. Readers that stalled kept a result out](L241-readers-that-stall.md) | fixed | One small dependency, `tokio-io-timeout` |
| [L247. A database in LATIN1 shut out some names](L247-a-narrow-encoding.md) | fixed | Such a league must move to a new database before it upgrades |
| [L256. A late result brought back an old name](L256-a-late-result-brings-back-a-name.md) | fixed | One more indexed read for each batch of filings |
| [L262. The search did not find Émile by "émile"](L262-the-search-knows-only-ascii.md) | fixed | None |
| [L263. A full last page led to "No race has been counted yet"](L263-an-empty-next-page.md) | fixed | None |
| [L269. A life was called again after a later life of its key](L269-a-life-is-called-twice.md) | fixed | A row for each player and race, and a read for each batch of entries |
| [L270. A ticket whose owner had just hung up was called](L270-a-hang-up-as-the-ticket-is-saved.md) | fixed | None |
| [L273. The documented backup and restore of SQLite failed the second time](L273-backups-fail-the-second-time.md) | fixed | None |
| [L301. The order of a proof and a result changed a rating](L301-the-order-of-two-papers.md) | fixed | None |
| [L316. A friend's void gave an early leader the win](L316-a-friends-void.md) | fixed for the win and the gain, and open for a defeat that is forestalled | An honest leader gains nothing from a race that a stranger voids |
| [L319. A restore unrates an abandoned race for good](L319-a-restore-unrates-a-race.md) | open, and has no fix if the silent seats and the possible liars make a quorum | None |
| [L322. The pages of a large league are slow](L322-slow-pages.md) | open |  |
| [L325. A database can't be named by two hosts, and no load is shed after an outage](L325-two-hosts-and-no-shedding.md) | fixed |  |
| [L328. The league matches players across the world](L328-matched-across-the-world.md) | fixed |  |
| [L440. A restore lost confirmed links for good](L440-a-restore-loses-links.md) | fixed | One more request for each link and paper |
| [L441. A league's `start_by` could overflow its client](L441-start-by-overflows.md) | fixed | None known |
| [L444. `--league-cert` with the league's own certificate left `join` waiting for ever](L444-the-leagues-own-certificate.md) | fixed | A certificate that is given itself is trusted whatever its names and dates |
| [L445. A first `join` with no `--league-key` ended in an outage](L445-a-first-join-ends-in-an-outage.md) | fixed | None known |
| [L460. A database that went back under a running copy had a race rated by its quitter](L460-a-short-rewind.md) | fixed | A restart that lost nothing counts too |
| [L461. A void's cheater kept its team's gain if a record was rated first](L461-a-voids-cheater-keeps-its-teams-win.md) | fixed | None |
| [L462. A race that had been undone counted itself as a later race](L462-an-undone-race-ages-itself.md) | fixed | None |
| [L463. Behind nginx, one client's refused bodies took every copy from everyone](L463-refusals-take-copies-out.md) | fixed | Such a sender keeps its connection for that long |
| [L464. On PostgreSQL's Unix socket, one paused copy stopped all matching](L464-a-paused-copy-on-a-unix-socket.md) | fixed | Every copy reads the queue ten times a second, and `pg_stat_activity` every 2 s |
| [L465. With PgBouncer's default pool, two copies shut out the backup](L465-pgbouncers-pool.md) | open | None |
| [L701. A database that refused results left the race to its quitter's record](L701-a-refused-paper-is-no-outage.md) | fixed | After one such failure, no race that was under way is rated by standings while a quorum is silent |
| [L702. The backup replaced the last dump with an empty one](L702-an-empty-dump.md) | fixed | Old dumps pile up until they are moved |
| [L703. A restore lost a confirmed copy's signatures unnoticed](L703-signatures-lost-in-a-restore.md) | fixed | Receipts of one result can differ in their folio |
| [L706. A player could make a batch fail, which counts as an outage](L706-a-player-makes-an-outage.md) | fixed | One more statement in a batch that has a race with papers |
| [L880. A clock that was set back was taken for a database that had gone back](L880-a-clock-set-back-was-a-rewind.md) | fixed | A rewind in the very second in which a clock is set back is not noticed by the note |
| [L881. A hearing that ended just after the proxy had died rated the race by its quitter's record](L881-a-hearing-ends-after-the-proxy-has-died.md) | fixed | In a quiet league such a hearing lasts until the next request |
| [L882. One copy turned results away, and another rated the race by its quitter's record](L882-one-copy-cut-off.md) | fixed, unless that copy dies before it reaches the database again | An index of the abandoned races |
| [L1020. A copy's own chore was taken for a player who was turned away](L1020-a-chore-was-a-player.md) | fixed | If a balancer drops the only copy for its `/health`, that is an outage only after 30 s, like any other cut |
| [L1021. On SQLite, the reading of a long queue kept every batch waiting](L1021-a-long-queue-held-the-only-connection.md) | fixed | One more connection to the file |
| [L1022. A call that the disk had refused was never saved, and could not give the league its race back](L1022-a-refused-call-was-never-saved.md) | fixed, while the process lives | A few kilobytes of memory for each race on a full disk |
| [L1023. A clock that was set back kept all who had lately raced out of the queue](L1023-a-clock-set-back-shut-players-out.md) | fixed | One statement for each such key, once |
| [L1024. A step of the league's clock could hold up hearings, and can hide an outage or make a request good again](L1024-steps-of-the-leagues-clock.md) | fixed for hearings, and otherwise open | After such a step, a race that was called by the fast clock is not rated while a quorum is silent |
| [L1025. Old copies turned results away during an upgrade, and no outage was noted](L1025-an-upgrade-was-no-outage.md) | fixed | That upgrade is an outage however short it is, so a race that is under way then is not rated while a quorum is silent |
| [L1026. A copy that started after a failover could neither serve nor end](L1026-a-start-waited-for-a-note.md) | fixed | None |
| [L1027. Four of the league's checks could fail by chance](L1027-chances-in-the-leagues-checks.md) | fixed | None |
| [L1028. A gap was taken to end before its copy had the database, so a hearing got too little time back](L1028-a-gap-ended-too-soon.md) | fixed | None |
| [L1083. One link that could not be read kept the other from a restored league](L1083-a-bad-link-keeps-the-other-back.md) | fixed | On a stuck disk the links take 8 s to give up on, and not 4 |
| [L1085. In an upgrade, an old copy can drop the mark of a place that is no win](L1085-an-old-copy-drops-a-mark.md) | fixed | None |
| [L1029. A balancer that heeds `/health` hid a failure of the database](L1029-a-balancer-hid-a-failed-database.md) | fixed | None |
| [L1030. A clock that was behind for a moment had a race rated that might still be running](L1030-a-slow-clock-cut-hearings-short.md) | fixed, at the price of a delay that is open | That delay |
| [L1031. After the clock was set back, whoever was in the queue had waited since 1970](L1031-a-clock-set-back-ended-all-patience.md) | fixed, unless the clock then steps forward again | None |
| [L1032. An old copy ended a hearing just after the upgrade, by what it had read before](L1032-an-old-copy-ended-a-hearing-behind-the-upgrade.md) | fixed | None beyond L1025's |
| [L1033. A call that the disk had refused was not saved while the league hung](L1033-a-call-waited-for-a-league-that-hung.md) | fixed | A short-lived thread for each such paper |
| [L1091. The first `/health` after PgBouncer has restarted is 503](L1091-one-503-after-pgbouncer-restarts.md) | open | None |
| [L1101. A race that a restore has lost stayed lost, once its day was archived](L1101-lost-and-then-archived.md) | fixed | 9 bytes for each archived race |

## No result, or a player is kept out

| bug | state | cost |
|---|---|---|
| [R1. Old resignations ended a healthy race](R1-old-resignations.md) | fixed | As for W2 |
| [R2. Four of six were there, and got no result](R2-never-sure-after-a-snapshot.md) | fixed | None was seen |
| [R3. A polite leave cost the result](R3-polite-leave-costs-the-result.md) | fixed in part | Leaving a race that has no quorum takes a minute, and not 20 s, also if the cause is the leaver's own line |
| [R4. A seat that is killed while saving is told that the race had no result](R4-the-result-and-the-disk.md) | fixed | Peers linger for up to 11 s for a slow disk, and a `peer` or a game's `join` that finds a fresh result can take as long |
| [R5. Two liars and an outage stopped the log for good](R5-log-stopped-for-good.md) | fixed | One more rule in the agreement |
| [R6. A seat that was back in time stayed out](R6-back-in-time-and-kept-out.md) | fixed | Liars can have an admission every 2 s, and not every 16, so they can make a result's log grow faster |
| [R7. The bench keeps an honest seat out for too long](R7-kept-on-the-bench.md) | fixed in part | A cheater with a lag switch looks like a line with outages, so it now gets a new chance every 4 s, where that was 16 s and then 64 |
| [R8. A steady seat lost an input, or was put out](R8-steady-seat-put-out.md) | fixed in part | A few more bytes for a second after each return |
| [R9. Three of four can't start](R9-three-of-four-can-not-start.md) | fixed | None |
| [R10. A full uplink now stalls the race](R10-full-uplinks-stall.md) | fixed in part | About 10 kbit/s on a thin or busy line |
| [R20. Eight seats were alive, and the race stood for good](R20-halt-that-nobody-can-reach.md) | fixed | A peer whose game hitches stops being a witness half a second sooner |
| [R22. A new process that never heard a quorum can't help to strike](R22-new-process-may-not-halt.md) | open |  |
| [R23. Two hung games and a restart left five with no result](R23-hung-games-and-a-restart.md) | fixed | A hung game's process can stay for longer: until the log has removed it |
| [R24. A ruling froze every screen for three refreshes](R24-a-ruling-freezes-the-screens.md) | fixed | A vote that is passed on over a busy line goes a beat or two later, and a peer's own up to 25 ms |
| [R25. Seats that restarted one at a time stopped the race for good](R25-restarts-in-turn.md) | fixed | A bit in some reports |
| [R26. A seat that was just back stood for 1.5 s if another had crashed](R26-a-watcher-waits-for-the-dead.md) | fixed | None was seen |
| [R27. While a strike was due, a restarted seat never loaded or voted](R27-no-certificate-during-a-strike.md) | fixed | None was seen |
| [R28. A seat that heard nothing for 48 s took the race to have stood still](R28-a-deaf-seat-saw-a-standstill.md) | fixed | None was seen |
| [R29. Behind a line with a short queue, a seat never got a ruling](R29-a-ruling-behind-a-short-queue.md) | fixed | A peer that never answers can hold up a beat's inputs by one entry, in every fourth sending |
| [R30. One player missed the start, another restarted, and there was no result](R30-a-latecomer-and-a-restart.md) | fixed | None |
| [R31. Steady seats were struck for a stall that was long over](R31-a-straggler-completes-old-complaints.md) | fixed | None that was measured |
| [R32. A restarted player was told nothing for 19 s](R32-told-nothing-after-a-restart.md) | fixed | A player who waits long in a lobby, and is then left out of the start, may be told that the race is held up until its first certificate |
| [R33. With an analog stick, an outage of 1 s kept a player out for good](R33-a-stick-and-an-outage.md) | fixed | While it is out, such a seat's runs have up to 32 values and not 8 |
| [R34. If the others closed the game at the finish, a seat that came back got no result](R34-all-close-at-the-finish.md) | fixed | If a member is missing at the finish, closing the game takes up to 11 s |
| [R38. A seat got one try at a repair at the finish](R38-one-try-at-the-finish.md) | fixed | A timer |
| [R39. A winner who closed the game at the line threw the result away](R39-the-winner-closes-the-game.md) | fixed | If all leave after somebody has crossed, the last stays for the game's run-out |
| [R46. Leavers took the record of their removal away with them](R46-leavers-go-with-their-record.md) | fixed | If everyone who stays dies just then, leaving takes 11 s more |
| [R47. Seats that restarted together split the vote on who comes in first](R47-restarts-together-split-the-vote.md) | fixed | A liar can split one more first round |
| [R48. A race can be held up with no seat named](R48-held-up-by-nobody.md) | fixed | A game that shows its own words for `Undecided` needs some for `Stuck` |
| [R60. A seat that restarted in a long standstill recorded no standings](R60-a-restart-in-a-standstill-records-nothing.md) | fixed, but for standings in which a member is out | None |
| [R80. A sleeper that quits as it wakes denies the result](R80-a-leaver-that-may-have-given-up.md) | fixed | The rest hear of that leave a fetch later |
| [R81. After a long fetch, a player never races again](R81-a-long-fetch-never-ends.md) | fixed | A peer keeps the inputs and rolls of as long as its fetch took, and a minute more at most |
| [R82. Leaving can block a game for over a minute](R82-a-minute-before-a-still-screen.md) | fixed | A rival who is back after its window may find the other gone |
| [R90. Restarts a second apart can use up the quorum](R90-restarts-in-turn.md) | fixed | None |
| [R227. One polite leave in a cut of 50 s costs everyone the result](R227-a-leave-in-a-long-cut.md) | fixed | After such a wait a leaver stays until its removal is recorded |
| [R228. A leaver is let go on the strength of a seat that can't vote](R228-a-leave-beside-a-deaf-seat.md) | fixed | A new value of a mark, in version 6 |
| [R229. A finished duel has no result if the winner leaves in the loser's hitch](R229-a-leave-in-the-losers-hitch.md) | fixed | A leaver whose game has hung for good stays for as long as another leaver does, which is a minute if both have hung |
| [R230. The host's new address ends the race for everyone](R230-the-hosts-new-address-ends-the-race.md) | fixed | A list of the machine's addresses twice a second |
| [R232. With a stick, an outage of 0.8 s still kept a player out for good](R232-a-stick-and-an-outage-at-40-ms.md) | fixed | Longer runs from a seat with a stick, while it is out |
| [R233. With a stick, a player who was cut off trails the race to its end](R233-a-stick-never-catches-up.md) | fixed | A link holds up to 90 claims that are not yet checked, and a datagram can set off 6 more checks than its own parts need |
| [R271. If every game loads for 12 s, all leave](R271-all-games-load-at-once.md) | fixed | If too many games hang for good, the race ends with no quorum after a minute, and not as deserted after 13 s |
| [R272. A leaver ends `no_quorum` in a race that has a result](R272-a-deaf-leaver-waits-a-minute.md) | fixed, unless it stays deaf for over 11 s after the finish | A removed seat can keep the rest lingering for 11 s, as a member could |
| [R302. A relay's death has its players ranked last](R302-a-relays-death-removes-its-players.md) | fixed wherever there is a second relay, as there is by default | [That of detours](../detours.md#what-it-costs) |
| [R303. Among three, a restarted seat that loses a link costs the result](R303-a-restart-loses-a-link.md) | fixed, unless the link is cut both ways | None that was measured |
| [R305. A crash just as a new process is admitted costs the result](R305-a-crash-at-an-admission.md) | open | None |
| [R309. Seats that are all back on new addresses never find each other](R309-all-have-moved.md) | fixed for a seat that is back with its data folder, if a rival is still where it last heard it | One small write for each move, which nothing waits for |
| [R323. Liars can stall a race, mostly uncharged](R323-liars-stall-the-race.md) | open |  |
| [R326. A polite leave shrinks the race, and a later crash costs the result](R326-a-leave-and-a-later-crash.md) | open, with an argument that it has no fix | None |
| [R327. An upload at home puts a player out for as long as it lasts](R327-an-upload-at-home.md) | fixed for a round trip of up to 567 ms | The seat is still out for about 3 s |
| [R329. With the server dead, a seat that reloads is removed](R329-no-server-no-new-link.md) | open | None |
| [R330. A player who comes back on a longer route stays out](R330-a-longer-route.md) | fixed | None that was measured |
| [R331. Two lines with gaps at once freeze everyone](R331-two-gaps-at-once.md) | fixed |  |
| [R403. Native seats with about ten addresses each never get a WebRTC link](R403-many-addresses-and-no-link.md) | fixed | Two machines that share only a fourth network no longer meet on it, unless the introducer is there |
| [R404. One failed lookup leaves a native seat without STUN and TURN for good](R404-one-failed-lookup-loses-stun-and-turn.md) | fixed | A lookup every 2 s for a name that has no IPv4 address |
| [R405. After a cut of 42 s, a duel of tabs has no result](R405-a-tabs-dial-has-no-time-limit.md) | fixed | A line on which that takes over 5 s every time can't be used |
| [R406. A tab that has left stops voting once it is hidden](R406-a-hidden-leaver-does-not-vote.md) | fixed | None |
| [R407. With the server dead, a pause of 35 s ends a browser's link for good](R407-a-dead-server-and-a-long-pause.md) | open | None |
| [R408. A far guest by the link who comes back after 7 s is removed](R408-a-far-rejoin-by-webrtc-is-slow.md) | fixed in part: one who comes back after nearly 9 s on a lossy line can still be too late | A new kind of letter, which an older introducer drops |
| [R422. A long log keeps a restarted player out](R422-a-long-log-keeps-a-rejoiner-out.md) | fixed | A link holds up to 32 rulings that are not yet checked |
| [R423. One crash, and a survivor's date that is set, cost the result](R423-a-set-date-costs-the-result.md) | open | None |
| [R600. A slow lobby, or short stops, made a later crash cost the result](R600-a-death-after-a-long-wait.md) | fixed. A jump of the clocks is [still open](R423-a-set-date-costs-the-result.md) | A report has a new field, in version 6 |
| [R640. Seats just beyond the allowance were put out again and again](R640-just-too-far.md) | fixed | A seat that is 142 to 158 ms from most others, and that a quorum has waited for, has 5 frames more of input delay until that is forgiven |
| [R641. Serving a repair cost a steady seat an input](R641-serving-a-repair.md) | fixed | A liar who keeps asking for pieces has drops take up to 4 frames longer |
| [R642. A far seat that stalls every 4 s hardly races](R642-a-stall-every-four-seconds.md) | open | None |
| [R643. Twelve with sticks take a longer delay beside a deaf seat](R643-twelve-sticks-and-a-deaf-seat.md) | gone | None |
| [R661. A frozen game that woke marked the race over for the launch that had replaced it](R661-a-woken-game-ends-the-race.md) | fixed | None |
| [R662. Native seats leaked TURN allocations, until nobody had a relay](R662-turn-allocations-leak.md) | fixed | A first link through TURN opens two round trips to that server later |
| [R665. With the server dead, two new addresses in a few seconds removed a guest by the link](R665-two-new-addresses.md) | fixed | Where there are several paths, the end of an outage can be noticed a second later |
| [R666. In C, a launch beside a frozen game failed on its port](R666-a-frozen-game-keeps-the-port.md) | fixed, unless only the first port can be reached and the frozen game is never ended | A port that a router forwards is not the new one |
| [R707. Among twelve on thin lines, a rejoiner gives up and is removed](R707-a-long-fetch-among-twelve.md) | fixed | A peer that never catches up stays for as long as the race moves |
| [R800. A leaver that woke was let go on the inputs of the dead](R800-a-leaver-wakes-beside-a-crash.md) | fixed | A leave in a pause or a freeze can take 0.8 s longer |
| [R821. A process took its own lock for a frozen one's](R821-a-process-takes-its-own-lock-for-a-frozen-one.md) | fixed, and never released | None |
| [R822. A seat that wrote from several ports was followed only by luck](R822-only-the-last-probe-was-answered.md) | fixed, and never released | None |
| [R840. A returning seat's old blame benched a steady one](R840-late-blame.md) | fixed | What a seat waits while it is out is charged to nobody |
| [R842. Among four, a hung game and a short restart leave no result](R842-a-hang-and-a-restart.md) | open | None |
| [R861. A woken game that never heard of its successor marked the race over](R861-a-woken-game-that-hears-nobody.md) | fixed | If the first process keeps the seat after all and ends with no result, it goes on to no next race, and the next `join` looks for that race first |
| [R862. A replaced game whose window was left open barred every later `join`](R862-a-replaced-window-keeps-the-folder.md) | fixed | None |
| [R864. A tab that had its key waited 4 s for a slow disk, and was removed](R864-a-tab-waits-for-its-disk.md) | fixed, for a tab that reloads or comes back from another page | Over plain `http` with a slow disk, it may miss a tab that has taken the seat over and frozen, all within those 10 s |
| [R904. An honest duel had no result after both games were wrong for a moment](R904-a-duel-waits-for-ever.md) | fixed | None |
| [R1080. In C#, a failed send made a polite leave a crash](R1080-a-failed-send-makes-a-leave-a-crash.md) | fixed | A player who leaves with a transport that has failed for good waits as [a deaf leaver](R272-a-deaf-leaver-waits-a-minute.md) does |
| [R1081. A data folder kept no address of a rival whom the roster gave none](R1081-an-address-that-the-roster-lacks.md) | fixed | Such a race has the file `addresses-TAG` though nobody moves |
| [R1084. Once the league's clock had gone back, a crashed player did not rejoin](R1084-no-rejoin-once-the-leagues-clock-has-gone-back.md) | fixed, unless the player's clock has gone back too | A `join` that rejoins nothing by name looks at the date of every saved call |
| [R1005. A player who is back in time, in a hitch, is last](R1005-back-in-time-with-a-hitch.md) | fixed | None since version 7 |
| [R1006. One leave and one glitch leave three with no result](R1006-a-glitch-beside-a-leaver-that-is-out.md) | fixed | None |
| [R1007. A removed seat that is launched again after the result is not told](R1007-a-removed-seat-is-launched-too-late.md) | open | None |
| [R1008. A duellist whose game refreshes once a second loses the result](R1008-a-slow-display-passes-for-hitches.md) | fixed | Three hitches in one slow rerun end a duellist's reruns, as a busy machine does (W24) |
| [R1500. At half pace, a steady player in heavy jitter takes a longer delay](R1500-half-pace-takes-chance-for-a-gap.md) | open | None |

## The checks

| bug | state | cost |
|---|---|---|
| [C1. `check` passed races with a wrong answer](C1-checker-passes-wrong-answers.md) | fixed in part | None in a race |
| [C2. `check` never ran a result's replay](C2-results-were-not-replayed.md) | fixed | Each checked race is run once more, and its signatures are checked once more |
| [C3. The adversary's search was blind in a race that had shrunk](C3-faults-counted-against-the-roster.md) | fixed | None |
| [C4. About a third of the checker's flags were false alarms](C4-false-alarms.md) | fixed, as far as they are known | None |
| [C40. The checker blamed a quick restart for the lines that a kill had taken](C40-a-kill-and-a-quick-restart.md) | fixed | In those few frames, the checker can't tell which of the two processes an input came from |
| [C41. Now and then Wine failed to start a process, and said nothing](C41-wine-fails-to-start.md) | fixed | None to players |
| [C252. `check` never looked at a late proof](C252-check-ignores-proofs.md) | fixed | None known |
| [C307. `check` flagged a race in which one seat has two glitches](C307-a-second-glitch.md) | fixed | None |
| [C311. The gate's searches drew no stick, and at most eight seats](C311-what-the-search-never-draws.md) | fixed | About 20 minutes of one core in the gate, in steps that use every core |
| [C334. `check` said that every promise held in races that show a known bug](C334-excuses-pass-for-held.md) | fixed, but that a hold still fails no run of `check` | A race with a hold is checked twice |
| [C401. A crash could pass the tests behind routers, and luck could fail them](C401-a-crash-passes-the-tests-behind-routers.md) | fixed | Both need a C compiler |
| [C510. The audit's self-test needed a lucky race](C510-the-audit-needed-a-lucky-race.md) | fixed | None |
| [C511. The gate's output hid what had failed, and two lanes could take one port](C511-the-gate-hid-its-failures.md) | fixed | A run that fails takes as long as one that passes |
| [C512. The model's rare mutants hang on their seeds](C512-rare-mutants-hang-on-seeds.md) | fixed in part | None |
| [C513. The audit flagged a latecomer's vote](C513-a-latecomers-vote.md) | fixed | None |
| [C825. A gang that hid a fork was mostly removed before it had made one](C825-a-gang-that-hid-no-fork.md) | fixed, and never released | On a far network a gang cuts some terms short |
| [C841. Three new excuses of the checker were too wide](C841-three-wide-excuses.md) | fixed | None |
| [C860. A test of the C binding demanded a draw that a pause of its own process spoils](C860-a-draw-by-luck.md) | fixed | None |
| [C900. The audit blamed the library for inputs that a busy machine had held up](C900-the-audit-blamed-a-busy-machine-on-the-library.md) | fixed | None |
| [C903. A trace that a power cut had emptied was taken for a broken promise](C903-a-lost-trace-was-a-broken-promise.md) | fixed for a check with no scenario | Such a seat's early inputs are not compared with what it signed, unless the replays have them |
| [C1041. A child of one test held the lock of another](C1041-a-child-holds-another-tests-lock.md) | fixed | None |
| [C1043. Four tests that a hitch could fail](C1043-tests-that-a-hitch-failed.md) | fixed | None |
| [C1060. `check` let a slow loader be removed](C1060-check-let-a-slow-loader-be-removed.md) | fixed | None in a race |
| [C1061. `check` flagged a winner who quit while it was cut off](C1061-a-winner-who-quits-in-a-cut.md) | fixed | None |
| [C1062. `check` flagged a leaver that was kept as a spare](C1062-a-leaver-that-is-kept-as-a-spare.md) | fixed | None |
