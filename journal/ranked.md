# What ranked play needs of the library

**The problem.** A studio that tried the library could not rank with it. Four losers could erase a result by switching off, a result had no
draws, teams or times, one race's eight files all differed, a stale build showed up only as a divergence, and every rival learned every address.

## A record of abandonment

Half of the seats can always deny a result, so nothing that a quorum must sign can be had afterwards. The record is signed by one seat, and is worth
only as much as the evidence in it. So it has two parts that never mix: what follows from quorums' signatures, and an `account` that is one seat's word.

| choice | taken | why not the other |
|---|---|---|
| A new `Ending`, or a record beside the ending | beside it | A leaver may stay on for 19 s in case the rest need it, and its game should not wait for that. It also ends in one of three ways. |
| One signer, or all who are left | one | The four quitters can sign together as well as the four who stayed, so it would prove no more, and would cost a message and a wait. |
| The inputs since the certificate | left out | Only someone who runs the game could use them, and the replay has them already. Quitters can sign inputs afterwards, so they don't show who went silent. |
| The signature covers the account, or everything | everything | Otherwise whoever passes a record on could take its certificate out, and its signer would seem to have shown a stale one. |
| `verify` checks whichever file it is given, or needs a flag | a flag | A script that reads only the exit status must never count a record as a result. |

A restarted process that nobody admits knows less than the one before it. So a data folder replaces a record only by one that reaches further. At first it also
did so for one that reached as far. Between real processes, a restarted seat was then handed the same certificate by one that still waited, and replaced a true account
by "never heard seats 2 and 3".

**A wrong guess.** Being out of touch was told after a second already. For seats that stay in touch, I first told the player when no frame had been settled
for 10 s. A test with four seats that stop voting at 5 s found the player told 32 s later: frames need no votes, so the race ran on to its finish with nothing certified. The
clock now runs from the last certificate or removal. It is 13 s, since nothing is certified during the 10 s of a window at the finish. What is left of
that hole is that such a race's standings are as old as the liars like, which [the threat model](../docs/threat-model.md#what-a-record-of-abandonment-proves) says.

## Draws, teams and a payload

They travel in the last ruling, which is voted for, and not in the checkpoints, which would pay for them every two seconds. A draw is one bit, "tied with the seat before",
so no value of it contradicts the ranking. The statement has `places` instead, which is what a rating wants. The payload stops at 256 bytes, which is eight times for each of eight
seats, so that the ruling with eight signatures still fits one datagram. The price is that standings, and so records of abandonment, have no draws or teams.

## One identity

The files differ only in which quorum's signatures each seat held first, and making them equal would take another round. The statement was always the same, so the identity is its hash. It
is SHA-256, which every language has, and is not in the file, where a reader might believe it unchecked.

## The build and the protocol

They are in the roster but not in the race's hash. In the hash, a peer with the right roster would be no safer, since it checks only itself, and a result
would no longer verify against a roster of just the name, keys and lives.

## Through the relay alone

The node is bound with no IP transport, so there is no socket from which a slip could send. That alone was not enough, for three reasons.

- iroh dials whichever relay an address names, so a rival could name its own and read its log. A hidden node now drops every relay from an address but its own.
  No test has a rival do that.
- In `join` the host chooses the relay, and the host is a rival. So the guest takes only a public one, or one that it names itself.
- The bots on the player's machine have the same address, and WebRTC tells it to whoever asks.

**The cost**, from `HIDING=0` and `HIDING=8`, with `LOSS=0` and `LOSS=1`, of `.ci/nat cost`. Eight homes are each 20 ms from the relay one way, which lies on the direct path, so no
detour is counted. These are three races of 40 s each, in the dev profile, with bytes counted at the interface. The 32 cores had a load of 50 to 120 from other work, so the stall
is good only for comparing a pair, which ran at the same time.

| | direct | relay alone |
|---|--:|--:|
| a player's upload, kbit/s | 664 to 754 | 1,053 to 1,195 |
| its download | 687 to 701 | 1,340 to 1,518 |
| its share of a core | 9.4 to 10.4% | 9.0 to 11.7% |
| the relay's upload for one race, Mbit/s | 0.3 | 10.9 to 12.1 |
| its share of a core | 2 to 3% | 27 to 37% |
| the worst seat's stall with no loss | 0, 0.42, 0.28% | 0.44, 1.54, 2.44% |
| with 1% lost on each line, each way | 0.49, 0.33, 0.04% | 4.31, 1.32, 3.13% |

A relay is reached by TLS over TCP. That is the extra bytes, and one lost segment holds up all seven links behind it. So hiding needs a line of more than 1 Mbit/s, and a
relay moves about 90 MB for each minute of a race in which all hide. It is also a part that a running race depends on, which nothing else here is. So it is each player's choice, and off by default.
