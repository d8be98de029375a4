# Attacks on the league, the introducer and the feed

Someone who wrote none of them listed what [league.md](../docs/league.md), [browser.md](../docs/browser.md), [webrtc.md](../docs/webrtc.md) and
[watching.md](../docs/watching.md) promise, and read the code for ways to break each. It was one short round. Five holes were each seen as a failing test
and then mended. All else here comes from reading alone.

## What broke

### A record that came late was worth rating

The promise is that a race's papers add up to the same in any order. A new paper had its race taken back in full, and rated again by the players as they
were by then. But a loss costs a new key many times what it costs a settled one, and later races win it back. So a loser could hand in an old
certificate in time, race on, and hand in a newer one much later. It got the whole loss back on top of a rating that had recovered, and paid a small
one. Taking back a fine that had been raced off wiped out newer fines too. It took one seat of any abandoned race, and it moved everyone else as well.

In `a_record_that_was_held_back_and_says_nothing_new_moves_no_score`, five races later and with the same standings, a bystander went from sixth on the leaderboard to second.

| considered | |
|---|---|
| Refuse papers after a time | A player whose machine died would never be heard, and many races fit in any fair limit. |
| Refuse a record from a key that has raced since | A friend who stays idle hands it in instead. |
| Take back only what is left, and rate again by today's players | Each newer certificate would then count an old win afresh. |
| Rate all later races again | It is exact, but one paper could move the whole league. |
| **Rate again by the players as they were, and apply what would be left of the difference** | Chosen. Each placing keeps its player's form, about 150 bytes. |

What is left is an estimate: nine tenths for each race since, times the cube of how far the uncertainty has fallen. With no race since it is exact, and a paper
that changes no fate changes nothing. `a_paper_that_is_held_back_gains_little_over_one_that_is_not` turns a new key's last place into a first, up to 60 races later, and holds
the error to a tenth of the difference. Smaller races forget more slowly than that, so there a late correction is somewhat too small.

### Tickets that matched nobody stopped all matching

Matching looked at the 10,000 oldest tickets. Those that each name a build of their own are never matched, and so stay the oldest. Keeping that many takes 2,000
requests a second, or some 35 addresses, and then no race was made at all. Now the 10,000 are drawn by lot, which changes nothing for a shorter queue. The test is
`old_tickets_that_match_nobody_do_not_keep_the_rest_from_racing`, which writes the tickets straight to the table.

### A spectator could keep a seat from coming back

The promise is that spectators can't reach the race. But a link to watch names the feed's room, and the race's is the same less `-feed`. Anyone may enter, and a
seat's letters waited in one queue of 128. A stranger who kept that full made the introducer drop the other seats' offers and answers, and a seat that reloads needs those
within ten seconds. A share for each writer is no defence, since keys are free. Now each key to which the reader has itself sent an offer or an answer has a
queue of its own, so a rival's flood loses only its own letters too. The test is `no_flood_keeps_a_peer_from_the_answer_of_one_that_it_dials`. It is of the introducer alone: no whole race was run under a flood.

### The introducer would flood a racer for anyone

It passed on a thousand letters a second, of 32 kB each, to a racer whose address the writer need not know. It now sends a reader a megabit a second at most:
`letters_take_at_most_a_megabit_of_their_readers_line`.

### A feed could change the roster

The promise is that a changed roster is found out at once. The race's hash does not cover `build`, `protocol` and `start_by`. A spectator kept the first
roster that had the right hash, and sent it to all whom it fed, for the rest of the race. With a megabyte of `build` none of those would get a frame before giving up on it. A spectator now keeps only what
the hash covers: `a_rosters_terms_of_entry_are_not_believed`.

## What is open

[The threat model](../docs/threat-model.md#the-services-round-a-race) has the list. The worst is that a league without accounts ranks whoever makes the most keys. A list of allowed builds would
not mend that, since a region of one's own does as well, and so does queueing together. One race at a time for each key would help a league with accounts, and is not built.

## What held

| tried | why it fails |
|---|---|
| Count a result twice, or lose it behind a record | The race's row is locked before its papers are read, and no record is news after a result. |
| Replay or forge a request | The signature covers the league, the method, the path, the time, the nonce and the body. Nonces outlast the time for which they are fresh, and a key's limit is charged only after them. |
| Stop all matching or counting with one bad row | The gate refuses just the keys that a roster does. Texts are checked for what a database can't store. Two results that each verify can always be compared. |
| Put script in a page | The league escapes names, takes only `http` and `https` links, and forbids all script. The page's scripts never write HTML. |
| Have the introducer speak for a seat | Letters are signed for one room and reader, under a prefix that no message of a race has. A pass is good for one key. |
| Learn a hidden address | A node that is relay only dials no relay but its own, opens no WebRTC endpoint, and can't feed. |
| Get round the hold-back | Rulings, snapshots and inputs each wait on the tape, whatever frame a spectator says that it has. |
| Give a spectator a false result | It must be the statement of the log that the spectator has followed, and verify. |
| Aim a feed at a third party | Nothing longer than the ask goes to an address that has not returned its pass. |

## Not looked at

The parsers of `str0m` and the TURN client, which a hostile offer reaches, and where such an offer's candidates make a peer send. The page's Rust, replay files, and anything in a real browser. PostgreSQL's locks, and
the league under a real flood. Nothing was fuzzed.
