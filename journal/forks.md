# Finding a fork, and bounding what one seat can cost

## The problem

One key could have five of the seven honest seats removed as divergent (`scenarios/findings/smother-*.toml`). It forked one input, and saw to it that the two
claims never met. A peer whose digest differed was sent *every claim of every term since the last match*, in the order of the seats, from the share of the line that also
paid for relays. The liar filled spare terms with fat claims and had them relayed. The roll went on comparing states, and the log recorded whatever it decided.
Near the finish the same gave no result, or a finish on forked inputs. All four scenarios failed as tests before anything was changed.

The wrong assumption was that the proof comes first. Nothing bounded its bytes, and nothing waited for it.

## The options

| design | bytes to find one fork | why not, or why |
|---|---|---|
| the old audit, but only of terms that raced, and only up to the frame that differs | all that a racing liar signs meanwhile, up to 32 kB a second | It stops these scripts, and the liar still sets the size. |
| a hash of each stream | small | Peers hold different ranges and terms, so each link needs a cursor for each stream. The roll's digest is already one chain over all that matters. |
| find the first frame, then send the claims by which it was decided | 15 claims, 4.5 kB with three liars, and more if two inputs are dropped in that frame | Three crossings, but a second of a share. It must also follow every change of the rules for verdicts. |
| **find the first frame, then compare two-byte prints of its cells, then send one claim** | 300, 520 and at most 540 | One crossing more. Each step is one part, and it knows only that verdicts lie within 30 frames. |

The second and third were worked out on paper, and not built. The old audit is in the history at `75363f0`.

Prints are keyed by the link. Two bytes of a plain hash could be ground by the liar, who chooses both cells.

**A stuck peer.** A forked verdict can leave one side waiting for a cell that the other dropped, so that no digest ever differs. That side answers a later digest with its own trail,
but only after Δ without a frame. At once would be a Δ quicker, but every peer that is catching up, or behind a full line, would be sent 800 bytes a link three times a second.
So the search takes 5Δ, and not 2D. That is still under the 119 frames after which the roll compares a checkpoint, so no removal is later for it. The cost is at a finish
that a racing seat in touch has not signed: 1,875 ms, where it was 1,500.

**A suspended seat** is waited for at the finish only until the frame of its suspension has been searched. Otherwise every slow machine that is still catching up would hold up the result.

## Work

`Stream::fit` searched all of a stream's claims for each unsigned contradiction, and `Stream::claim_for` did so for each datagram sent. Both now bisect. But the other parts are not
free either: 24 chain links are 1,536 hashes, 290 receipts are each looked for among all the gossip, and each fragment has the whole part hashed again. Mending those one by one would
leave the next, so there is one rule for all: a link has 2,000 parts a second read, and beyond that a datagram costs its tag.

The victim's share of a core, as real processes on `metro`, from `cpu_us` in one race of 30 s each (`skidline race scenarios/findings/grind-metro.toml --out DIR`):

| | a bystander | `grind` | each of its five kinds alone | `flood` |
|---|--:|--:|--:|--:|
| before | 1.9% | 9.7% | 80% for the first, when it was found | 4.4% |
| after | 2.0 to 3.2% | 3.8 and 5.1% | 3.3 to 4.4% | 3.9 and 6.3% |

The second row was measured on a far busier machine, which is why its bystander takes more. In the second race of each pair the worst stall was 0.5% and 0.2%. The
other races of that row ran with eight processes waiting for each core and stalled for a third of the time or more, so they show only the cost.

Measured again at `f66096c` on a quiet machine, in three runs of three races of 10 s: `grind` takes its victim to 4.7, 4.4 and 5.5% of a core, and `flood` to 4.5, 4.6
and 5.7%. The worst was 5.8%, where the aim is a fifth, and nobody stalled. A bystander takes 3.3 to 4.1% beside `grind`, and 1.8 to 2.3% beside `flood`.

## The uplink

All gossip had one share, which any liar could use up, and a message that went a third time was paid for by the share for relays. Now each receiver has a share for what can clear a seat,
and another for cells. A higher priority alone would not do: whatever an honest seat can ask for at that priority, three liars can too.

## A liar that spoofs a rival's address

A seat is answered wherever its newest datagram came from. So a liar that can forge source addresses can have all that it asks for sent to a rival: the spare room of six uplinks, for the price
of its reports. This was read, and not run. The cure is QUIC's, which sends little to a new address until a nonce has come back from it. It is not built: it costs a seat that has moved a round
trip, and whoever can forge addresses can already aim public reflectors at the same rival. The [threat model](../docs/threat-model.md) lists it.

## Wrong guesses

- Keeping the rolls for six seconds, so that a victim which was cut off could still find its fork, would have added 570 KiB to the four sessions of `fuzz/tests/memory.rs`. Only the digests are kept longer now, and the rolls
  for 150 frames instead of 180.
- `pad_terms` kept its spare terms from being vouched for by saying `Leaving`. Once leavers raced on, it was removed before it could fork, and only the check that every lie is tried showed it.
- `grind` at first sent its junk while it was still signing ahead. Its link then went unread, and the claims that it meant to have searched never arrived.
