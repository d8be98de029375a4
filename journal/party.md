# A party that outlives its races

## The problem
A kart racer that was built on the library had nothing before or between races. Each race needed first lives sent round by some other channel. Chat was cut into the transport, unsigned.
The seed was a hash of the race's name, which its maker picks. So was the track in our own lobby: a host could try names for itself, unseen, until it liked one.

## How a race is agreed
| option | why not |
|---|---|
| Hash the lives | Whoever announces last picks the seed. |
| Commit and reveal, on links that only authenticate | A seat that crashes between two reveals leaves some with a start that they can't prove to the rest. |
| Go on without a seat that has not revealed | That seat then chooses between two seeds, unseen. |
| A threshold scheme, so that nobody can hold out | It needs an honest majority of keys, and keys are free to anyone with the invitation. |
| **Commit, and then sign the call and reveal in one step** | Chosen. A start proves itself, so anyone can pass it on, even to a process with no disk. |

A ticket is spent by vouching, whatever comes of the call. So a secret that was shown never counts in another seed, and a life is in one roster. A grinder can still have a race called off, and is named each time.

## Who hosts
Nothing that is promised rests on there being one host, so there is no election. Each member says whom it follows. When that one goes, the longest-standing takes over, and of two hosts the one with more members stays.
Two other rules were dropped on paper. With terms, as in Raft, one who was cut off comes back and deposes the host. With "the first of the list who is there", two whose lists differ can follow each other for ever.

## What is sent
Each member has a status, and sends each part when it changes, on one reliable stream for each link. A newcomer and a restart are then the same case, and nothing is retried by hand.
The stream is ours, in about 100 lines, since it has to run on a virtual clock and in a page.

- XChaCha20-Poly1305 from a crate was written first. It turns on features of crates that iroh and str0m use, which rebuilt both. The race's own construction needs no new crate.
- At first each change of stage sent the whole start again. Sending it once took twelve members from 2.2-4.9 s to 2.1-4.2 s at 20% loss, in five races each, which is within the noise. With no loss both take 0.2 s.
  The guess was that it would be most of that time. Each member still sends the start once to every other, in about ten pieces.

## A party of one
The session needed no change. `Roster::new` and a roster's file still refuse one key, which is more often a mistake, so there is `Roster::alone`.

## Our own lobby
The people whom the host's room lets in run a party's `Core`. That links them, carries the chat and measures the round trips. The room still decides who is in, and carries the party's tickets, call and vouches through the host.

| option | |
|---|---|
| A `Party` and no room | Not built. A party has no door, and the lobby refuses a latecomer, keeps the regulars' seats and keeps one who hides from those that it can't reach. Its host can become any member, a bot too. Its start needs every pair linked or passed on, where a race needs only a quorum. And a race on `OverIroh` lacks the mesh's new punches and its way back to a relay. |
| A `Party` beside the room, on its own thread | Not built. It would not know of the race, and so would go on at 35 kbit/s for eight, on a second set of iroh's connections. |
| **A `Core` that the lobby's own loop ticks** | Chosen. It is the same code natively and in a page. In a race nobody ticks it, which it takes for a pause, so it sends nothing. If it fails, the race starts 4 s later with 6 frames. |

Links by WebRTC now last from the lobby through every race. Over iroh a race still dials for itself, and so does a guest by the ticket to one by the link, whose chat the host passes on.
So a race with a link does not go over ICE for everyone, and D83 stays. By default a host's server is on its own network and names no relay, so ICE alone would lose the friends that iroh reaches.

- A party passed a datagram on through one member at random. With eight tickets and two links only the host can, and the start gave up measuring. Between races it now goes through the founder too. In a race that took eight members from 9 to 12 kbit/s.
- An endpoint stopped checking on its introducer once all its links worked. A lobby had no links before, and would now have missed a dead socket, and with it every newcomer.
- A party over WebRTC links anyone in the room, and our room's name is in every roster. So the lobby links only those whom the host has let in.
- A race on the lobby's links starts sooner, and `expired_login` then ended before its warning came. That had always taken 17 s, and now comes at once.
- The tests of strangers and routers were run once with fitted delays, all at once on a machine so full that most races stalled over 90%. Three of 72 failed, `expired_login` and two with spectators. Run nine at a time after that mend, all 73 passed. Seats that no fault struck then stalled 0 to 0.55%, against 0 to 0.2% with 6 frames. Those tests now fix the 6 frames that they had, since a fitted delay depends on how busy the machine is.
- A tab asks for 4 frames at least. Three tabs on one busy machine stalled 0.84, 0.51 and 0.32% with 2, 4 and 6 frames, at a mean lag of 2.7, 4.0 and 6.0. That is one race of 20 s each, and no input was dropped.

The price of the call is a round at the start. A seat that is frozen just then once kept its place on the card and could join for 10 s. Now the start waits those 10 s for it, and then leaves it out.
The page grew from 801 to 826 kB as it is sent, though other changes may have a part in that.
