# Joining `net`, `party`, `launcher`, `cli` and the rig

The release wins on folders, locks and probes. The unreleased work adds `Leavers`, `desync`, traces and parties.

## Fixes that would have been lost

| fix | how | its test |
|---|---|---|
| D1 | `RaceFile` lacked `held-up.json` and `trace.jsonl`, so the next race added to the last one's trace. | `the_next_race_inherits_neither_a_trace_nor_the_record_of_a_holdup` |
| D212 | Records of a holdup were compared whoever had signed, and footage was always replaced. | `two_deserted_seats_in_one_folder_each_keep_their_record_of_the_holdup`, `and_their_footage` |
| D704 | A folder's trace was added to whatever had that name. | `nothing_is_added_to_a_file_that_only_has_a_traces_name` |
| D238, D249, R666 | Their mends were in a file that had moved, and a party had none. | `second_launch.rs`, and `launches.rs` of the party. See [one launch](../one-launch.md) |
| R861 | An adopted leaver took one lock with it, where there are now several. | The last two of `crates/net/src/player/tests.rs` |
| D308 | See below. | `addresses.rs` of the party |
| W254 | `find_desync` took a read error for an absent roster. | The lint, now denied in `party` and `launcher` too |

R862 is in `crates/online`. D212 does not hold for a trace: that is [D1410](../bugs/D1410-two-seats-share-a-trace.md).

## A party on UDP
`OverUdp` borrowed a `Udp`, and aimed one seat at each receiver in turn by `follow`. Since D308 `follow` only sends a probe. So it compiled, and could not have delivered a datagram.

| option | |
|---|---|
| A way to send to any address | Brings D308 back, and worse: a member's address is its own word, so it need forge nothing. |
| A seat of the `Udp` for each member | A party has up to 36 links, and its ends don't agree on their numbers. |
| Trust an invitation's address, as a roster's is | `way_back` and any member's invitation carry addresses that members gave. |
| **Probes that name the party and a key** | Chosen. `KeyedUdp` and `Udp` share one `Port` and one `Way`, so the rule is written once. |

By reasoning, a newcomer is in about two round trips later, one for each end's probe. A race pays nothing, since its links are proved by then.

`Lane` and `OverTransport` did not pass on `introduce`, and neither did the two loops that offer a saved result. Such a `Udp` answered the probes of any race.
`OverWebRtc` did not pass on `follow`, so a party's race told every rival that it heard nothing.

## The rig
Both sides had added lines for twelve seats, under two names, and drew the same networks with them. The release's check of calm races is kept, with the case's own input delay for its 6.
Its ranked races over ICE and TURN need the league's relays, and are left out.

## What failed
The saved race with a desync was of a version that was never released, so its checks were moved to a fresh race with a glitch. That failed at once, since a glitch strikes a kart at random. They run on `fixtures/protocol-7`.

The rig's `wide/p12-stick-blow` noted a return of 10 s, at a load of 135 on 32 cores. By the kernel, its peers waited for a core for most of the race.
