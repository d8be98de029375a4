# Attacks on the roll

The adversary ([adversary.md](adversary.md)) had found nothing in 20,000 races with one key and 5,000 with three. Then six people who
had written none of the code read the protocol and the library, one after the other, and attacked it in the simulator. They found
thirty-one ways in. Six of them let a single liar deny the result.

So a clean search says little about attacks that take a plan. Each of these needs two or three steps in order, and the first steps do
no damage that a search could climb toward. The readers got there by asking of every number that a peer goes by: who supplies it?

Figures are races that the attack won, of those tried, before and after. Where a file is named, it is in
`crates/lab/tests/faults/found/`. Those whose harm the checker doesn't see are raced in `crates/lab/tests/liars/plans.rs`, and
each test there fails with its mend taken out. The rest needed a liar that the lab doesn't have, and have a unit test of the rule instead.

## Denying the result

| attack | liars | the rule that allowed it | the rule now | before, after |
|---|---|---|---|---|
| Removed seats report a longer log, and the rest wait for it | 3 | Anyone's report counted | Only members' do | 8 of 8, 0 of 4 |
| A false first report keeps a restarted seat from ever voting (`false-first-report`) | 1 of 5, or 3 | It had to hold what a quorum of the *others* reported | Being level with a race that flows will do too | 8 of 8, 0 of 4 |
| A cheater keeps its checkpoint votes from a returning seat, so that no standings suit a quorum (`void-with-no-shared-standings`) | 1 of 4 | A void needed certified standings | In late rounds it goes without | 6 of 8, 0 of 8 |
| A fork just before the finish misleads three, and the liar votes for the end but endorses nothing (`fork-at-the-finish-and-no-endorsement`) | 1 | Only a peer with the same state endorsed a finish | So does one with a proof that explains the difference | 8 of 8, 0 of 8 |
| When a seat crashes, the liar tells three that it had its input and the rest that it lacked it, in a run that no relay carries. The three wait for a cell that was never signed | 1 | Only decided frames were compared, and the three never decided one that differs | A peer that is stuck is sent the verdicts that it waits on, and so gets the proof | 15 of 18, 0 of 24 |
| One liar is half heard from just before the finish, and two take turns to return and say nothing, which holds its window still | 3 | The finish waited for every window, however long | A window closes a second after it must have run out | 10 of 24, 0 of 24 |
| One liar's last cells stop honest seats on both sides of another's return, and both are condemned. Those behind can't reach the second cut until the first is made | 3, or 2 and a crash | All condemned streams were cut in one ruling | Leaders take them one at a time | 41 of 48, 0 of 72 |
| Each voter is given another seal, so that each refuses the others' cuts (`a-seal-for-each-voter`). One liar froze the race for 8 s with it | 2 | A seat's first seal counted, and a second was not passed on | Two seals cancel each other | 8 of 16, 0 of 32 |
| Three condemned liars show their nine seals one at a time, each just too late for the round's leader: a freeze of 28 s | 3 | Any seal that was backed raised the cut | Those of condemned seats can raise a proposal, but make no voter refuse one | 3 of 16, 0 of 40 |
| Liars complete each round's polka just as it ends, for a few honest seats and not the next leader. Those lock, and refuse what it proposes, for ever | 2 | A leader spoke at once | Once a polka has come to nothing, it first listens for every lock, as in Tendermint | 10 of 10, 0 of 80 |
| A liar signs a term far ahead for three seats, returns in the next, shows an old condemnation of the first, and stops. The three seal cells that nobody else asks for, and everyone spares the liar while a cut is under way (`seal-on-a-term-left-behind`) | 1 | All condemned streams were cut together, and any of them made peers lenient | A term that is not followed is cut last, and spares nobody | 3 of 10, 0 of 60 |
| The same with a suspended seat, whose cells come after a gap that nobody can fetch across (`seal-beyond-a-gap`) | 2 | A seal named all that was held | Of a seat that is away it names only what can have been used | 4 of 10, 0 of 60 |
| A second liar seals those cells instead, and the few who hold them take its seal for backed | 2 | Only honest seals were limited | No seal is backed by more than an honest one could name | 12 of 12, 0 of 12 |
| The same for a term left behind. That cut holds up nothing, but fails for 40 s, and the next real one meets rounds of 3 s. One liar froze the race for 13 s with it | 3 | The same | The same | 10 of 12, 0 of 12 |
| The same with no gap, in 780 fat runs that take 19 s to fetch | 2 | Whatever was held of a racing stream backed a seal | The same | 6 of 6, 0 of 12 |

We mended the seals five times before we had the rule behind all five: **what a peer may seal and what it counts as backed are one
function.** A voter still accepts any cut that it can reach, since a seal between two voters' limits would otherwise split them.

Ignoring a condemned seat's seal altogether deadlocked two races in 36,000: such a seat votes for no cut below its own seal, and a bare
quorum may need it. Heeding such seals from round 3 on brought the attack back, since a third reader found a way to waste the first
three rounds. Two of the liars also claimed long round trips, so a round is now timed by the nearest quorum.

For the gap we first counted a seal as backed once the voter's frames had passed it. That ended the attack, but would have let a liar
name a frame that the foremost have passed and that nobody holds, which a peer stopped by its own seal can never reach.

For the fork we first thought of ruling the end only once its checkpoint is certified. But a seat that has repaired itself doesn't
vote on that frame again, so some races that finish now would not have.

## Benching a rival

| attack | liars | the rule that allowed it | the rule now | before, after |
|---|---|---|---|---|
| Four honest complaints from a blip are kept, and made a quorum on the last lap | 1 | Complaints never aged | The log dismisses them ([seals.md](seals.md#complaints-that-are-left-behind)) | 8 of 8, 0 of 4 |
| Liars sign far ahead for a few, whose clocks follow | 2 | Lost time was made up as far as two clocks were ahead | Only as far as a cut allows | 25 of 32, 0 of 16 |
| The same, through our mend for late starters | 3 | The countdown jumped to the median of those measured so far | [Clocks follow the foremost](#two-medians) | 5 of 8 before |
| Liars vouch for a dead term, so that a seat is readmitted and dropped for ever (`vouched-for-in-a-dead-term`) | 3, or 1 of 3 | Half of the racing seats were always believed | A few who vouched in vain can't do so again | 4 of 4, 0 of 8 |
| Liars vouch for nobody while three honest seats are out (`three-out-and-nobody-vouching`) | 3 | It took half, and two of five are not | All but three will do | 4 of 4, 0 of 8 |
| Liars' reports keep a seat thinking that its log is behind | 3 | It waited for most reports to say otherwise | It waits for the height that an honest seat must have reported | 8 of 8, 0 of 8 |
| A false acknowledgement turns a rival's dropped input into a suspension | 1 | One juror's word was enough | Each time that it is misled, a seat needs one more | **Still works, once for each liar** |

The two attacks on vouching pull in opposite ways. The first reader's proposal, more vouchers than there can be liars, would have made the
second attack work with only two seats out. What helps against both is to make a false vouch cheap, and then to ask for fewer.

Two of our mends had holes, which the same reader found within minutes. A peer that heard only liars for one beat believed their height
for good. And the signature of a liar that had left still counted, so that two kept complaints were enough again.

The checker passed both attacks on vouching, since it demanded no return without a quorum of steady seats, and took any readmission for one. It now wants
an input that counts, and counts seats that only slept toward that quorum.

**One that we left.** A liar that always says that it had a rival's input turns each of the rival's dropouts into a wait for a cut, for
which the rival is charged. Three outages of 0.6 s cost it 18 s instead of 1 s, and the liar nothing. Charging a juror that says "had" and
doesn't pass the input on would end that. But a liar could then give its inputs to one honest juror only, in runs too fat for that juror's
line, and have a *steady* seat benched. We would rather that a liar can hurt only a seat whose line has failed.

## Stalling everyone

After a cut, seats that are heard are spared for a second. Liars fell silent in turn inside that second, and held back their seals:
64% stall with three, and 23% with two, hardly charged. Now a seat pays for what it was spared if its stream is condemned while it is
heard, or for a second time, and another's word that it is heard spares it nothing. **That bounds the attack and doesn't end it.** Each
liar has about three cuts before it sits out for 16 s, and a cut whose seals are withheld takes 1.3 to 2.3 s.

Our mend for the late polka gave a single liar a longer freeze. It split the two leaderless rounds with two join requests, had its own
stream condemned, completed one polka late so that the leaders listened, and led the next round itself: 2.1 s on `metro` and 3.3 s on
`world`, in 20 races of 20. Now no round waits for a condemned seat, and only from round 4 does a leader listen. That leaves 0.6 s.

A single liar on `wifi` gave its verdicts as late as the rules allow. Every spike then froze the race for half a second, and the seat that
had spiked was charged for it. We built two answers.

| who pays for a wait on one juror alone | a slow juror on `wifi`, in 12 races | a liar that makes an honest juror slow, on `metro` |
|---|---|---|
| nobody for three crossings, and then that juror (`87aa683`) | 3.6% stall, honest seats suspended 6 times | 21% stall, uncharged. Or a steady rival benched, in 20 races of 20 |
| the seat whose input was late, as for any other wait | 3.4%, and 25 times | 2.2 to 2.8% stall, and only the liar sits out |

The first stood until a fourth reader turned it round. A juror's deadline follows how a stream reaches it, so the stream's owner
supplies that number. The liar was uneven toward one juror, and then sent single inputs just past the deadlines of the other six. Those
can't tell a juror that is slow from one that has been made patient. What they do know is that the input was late for all six of them.
So we deleted the rule. **A slow juror can again get a Wi-Fi seat charged**, but no liar can do so to a seat whose inputs are in time.

**Two more that we left.** A burst that ends just before its readmission is not counted as a relapse, so a liar can return every 42 frames,
for 1.8% stall. And valid votes for ever later rounds, given to one rival to pass on, take its upload from 380 to 660 kbit/s, or 910
with three liars. On lines of 600 kbit/s that is 1.5% stall, or 4% with three. Nobody was benched.

## Two medians

Three liars can look early to some honest seats and late to the others. Two honest seats and the liars are then a median of their own,
and so are the other three with the same liars. The two groups stay as far apart as a late start or a stall has left them, and the
late group is charged and sits out. No way of averaging gets round that with three liars in eight.

A charge, though, has at least two honest seats' signatures, so it says which group is the late one. A seat that is charged now steps
up to 50 ms toward the second foremost clock. If liars have misled it, the median brings it back. In the countdown, where nobody sees
it, every clock creeps toward the second foremost, so liars who draw one on are followed as fast by the rest.

| 48 races of | a steady seat put out, before | after |
|---|---|---|
| `two-medians-at-the-start` | 48 | 0 |
| `two-medians-after-cuts` | 32 | 0 |
| `late-start-among-withholders` | 0, with the jump that was abused | 1 |

We had earlier turned down following the second foremost clock *while* a seat is blamed, since two liars could then hold it ahead for
good. One step for each charge has no such state.

## Where this stands

**No reader has yet come up empty.** The fourth and fifth each found attacks that need one liar. The sixth found none of those, and two that
need two or three. Nine of all the finds are in how a cut is agreed, where each voter's own seal limits what it can accept. That is the part to
redesign next, and a seventh reader should start there. The sixth left two leads that nobody has raced: cuts after the finish are charged to nobody,
and may stretch a window past the 30 s after which peers give up; and a voter that its own seal has stopped can't reach a cut in a later
return of the same stream.
