# Each checkpoint vote says whether its standings are fair

## The problem
After a long standstill, those who wake race on, and certify states in which a player who gave up stands still. Records, voids and the league each tried to keep such certificates out, by three rules.
A liar could still hand one in ([L13](bugs/L13-fined-for-outwaiting-a-pause.md)), the league's rule let quitters pin a lead ([L24](bugs/L24-a-pinned-lead.md)), and a peer that got a good certificate late left it out of its record (X7).

## The options

| | the six races of X7's records | two liars or two glitches while a seat is missed | a void long after, with a seat out |
|---|---|---|---|
| judge a certificate when it comes (version 4) | flagged in 34 of 36 | a result in 20 of 20 | no standings |
| sign no vote for unfair standings ([patch](data/no-unfair-votes.patch)) | 0 of 36 | a result in 2 of 20 | those of frame 600, at frame 1,330 |
| **sign a bit in each vote** | 0 of 120 | a result in 20 of 20 | no standings |

Not voting deleted the most. But checkpoint votes also show a seat that it was not misled, so without them two wrong marks silence every honest seat.

The bit is beside each signature and not in the checkpoint, so votes that differ on it still certify the state. It costs a byte a vote.

## A certificate can be neither
The first votes to make a quorum may include a liar's "unfair". If that voided the standings of a void, a cheater could erase a friend's defeat with one bit. So a void loses its standings only to a newer certificate that more
call unfair than can be liars. Otherwise it has the newest fair one, as it would if those liars had not voted.

## What it costs
A vote can't be revised. One who votes after a standstill on a frame from before it, with some member out, calls it unfair for good. Version 4 judged it again later. So in `deaf-before-a-standstill` a record has frame 720, where it had 840.
The checker demanded 840, and now reads the votes: it excuses a certificate that a signer called unfair, and flags each honest vote whose bit is wrong either way. It needs that in any case, since liars can complete a certificate in private.

## A record names its claims
Its text has their hash, so nobody can swap one on the way ([L26](bugs/L26-a-records-inputs-are-not-signed.md)).

## A duel stops
A duellist could keep back its votes from the moment that it led, race on, and quit if it lost. In `duellist-keeps-back-its-votes` the honest seat raced to frame 1,686 with the standings of frame 240. It now stops at 534.
Wrong votes and unfair ones would do as well as none, so the limit goes by the newest fair certificate.

A stop alone would cost a result whenever two checkpoints running fail, since a life votes once on a frame: `duellists-glitch-in-turn` had none in 5 of 5. So a stopped duel also gets a second vote, and further reruns. In 20 simulated duels of 20 s each:

| duel | results, before and after | median stall, before | after |
|---|---|---|---|
| 25 ms | 20, 20 | 0% | 0% |
| 133 ms, 40 ms of jitter and 10% loss | 20, 20 | 11.2% | 11.1% |
| an uplink of 64 kbit/s | 20, 20 | 2.0% | 2.0% |
| a cut of 3 s and a pause of 5 s | 20, 20 | | |
| one glitch, with physics of 6 ms | 20, 20 | 0.08% | 0.08% |
| two glitches of one seat, 2 s apart | 20, 20 | 0% | 0% |
| five other mixes of glitches at both seats, and drift at both | 120, 120 | | |
| one game drifts for 1 or 3 s | 40, 40 | 0% | 0% |
| for 6 s | 20, 20 | 0% | a freeze of 2.4 s |
| for 12 s | 20, 20 | 0% | a freeze of 8.5 s |

The limit was first counted from the roll's removal of the third seat. After a long standstill the log can record that much later, with only unfair certificates between. Such a duel was born beyond its limit, and
three honest seats had no result in 10 of 10 (`a-duel-that-is-born-stopped`). It now also counts from a peer's last vote among three.

So only a game that stays wrong pays, by waiting where it would have shown two different races. A duellist can still quit with a lead of 5 s ago, and half of a larger race with one of any age ([L21](bugs/L21-quitting-can-lock-in-a-lead.md)).
