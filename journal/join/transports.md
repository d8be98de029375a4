# Joining the transports

`skidline-iroh` is the release's, whole. `skidline-webrtc` has the new ICE, which was written without the release's fixes. So each released test was ported first, and the code mended where one failed.

## What was lost

| fix | on the new ICE | now |
|---|---|---|
| [R230](../bugs/R230-the-hosts-new-address-ends-the-race.md), [R665](../bugs/R665-two-new-addresses.md) | Held between native seats, bare and on the channel. **Lost to a tab:** `paths.rs` steered only bare links, and `str0m` stays on a dead pair for minutes | ICE's own pair is used while it answers, and any other that does when it doesn't |
| [R662](../bugs/R662-turn-allocations-leak.md) | **Lost three ways.** The relay was given back on the endpoint's thread, which the process may not wait for. The request was dropped if another had just gone. And every endpoint took one as it opened | As released. An endpoint that awaits newcomers takes one too, so a party's host learns of a refusal before any guest comes |
| [R403](../bugs/R403-many-addresses-and-no-link.md) | Lost: sixteen addresses, in the system's order | Three of each version. One that leads to a server now comes first too |
| [R408](../bugs/R408-a-far-rejoin-by-webrtc-is-slow.md) | Lost: races go by `send_for_race` | There, and only there: what a game sends is not encrypted by a session, and must never be a letter |
| [R406](../bugs/R406-a-hidden-leaver-does-not-vote.md) | `finish_unranked` left without saying so, and would have paused in a hidden tab | Both ways to leave are one |
| [R405](../bugs/R405-a-tabs-dial-has-no-time-limit.md) | Firefox's sign of life was not among `Introducer::routes` | It is |
| [R404](../bugs/R404-one-failed-lookup-loses-stun-and-turn.md), [D231](../bugs/D231-a-lapsed-turn-permission.md) | Held | Servers and relays read the clock that a test can take over, so D231's test takes no real time |

Reading had said that R230 and R662 hold, and one run of the programs agreed. The ported tests showed otherwise.

For a tab the other choice was to let `paths.rs` take the quickest pair, as between native seats. A browser may drop a pair that was not nominated, so that could have broken links that work.
The mend is shown between two `str0m` ends. Whether a browser then moves its own sending, with the introducer dead, was not tried.

A party's `OverWebRtc` did not pass `follow` on, so its races took a second to leave a dead path, and not 200 ms.

## The worlds behind routers

Thirteen worlds over ICE were races of a league, and tested nothing of it. They now race as a party, with the same faults and times, by `tools/transports/src/bin/partygoer.rs`.
A link's race would not have done: its host can't hide, and its guests can't be given a relay's certificate.

From a queue of 17, the 34 worlds took 119 s while other work held the machine's load at about 150, and all passed. The longest are `host_moved` and `deserted`, at about 70 s, and both sleep for most of that.

## What could fail by chance

- **`host_moved`** waited 50 s for all processes to end. The link's server ends 55 s after the result, on the release too: it takes 60 s to give up its dead sockets, and idles for 15. The wait passed only since each of its 500 turns takes over 100 ms. The players now have the 50 s, and the server its own time.
- **`lossy`** had come to demand direct links under drawn loss from the start. It is as released, and `spoiled_punch` and `unseen` demand the same under a scripted fault.
- **A lossy line must not pass for throttling.** It lost a drawn 40%. It now loses two in five of STUN's requests, of the echoes and of the rest, each counted apart. One counter for all could fall in step with the pair of a request and its echo.
- **`.ci/heavy-loss`** could no longer fail: it waited for an abort, and a node now outlives a panic. It fails on any panic again. Scripting its loss made it weaker, so that was undone:

| three in ten are lost, with `PathGuard` taken out | runs that showed the panic | connections that opened, of 396 |
|---|--:|--:|
| drawn | 3 of 5 | 364 to 375 |
| evenly | 1 of 3 | 373, in the one run that said |
| in threes | 0 of 5 | 366 to 371 |
| in thirties | 0 of 5 | 351 to 369 |

A draw decides only whether a fault is found, and `odd_peer` has the known ones by script. Sound code fails only if fewer than 200 open. Those runs were fifteen at once on a busy machine, and one takes about 10 s of CPU in 22 s, so the step needs no machine of its own.

## What failed

`many_networks` was first a party, and passed with eight addresses of each version too. A key with no seat has only four of its own addresses tried, and a party's links open before any race. By a link it fails with eight, and passes with three.
