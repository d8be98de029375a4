# A second reading of the links, the lines and the closed windows

This is of `e787e718..2adf56c6`, by a reader who wrote none of it. **All of it is by reading.** Nothing was built or run, so no finding has a race that shows it, and "sound" means only that no attack was found.
Nothing was checked under load. The league's leases and its return (`12411675`, `29fc81e0`) were not read.

## Findings, worst first

### 1. Three liars can keep a wired seat out for a whole race (`099137bf`)

It takes three honest rivals within 6 ms of the victim, as in one city or one hall.

1. The liars seem further away. They are then three of the at most four links in `Bloats::outside`, which is enough to set its queue.
2. They report 30 ms in the countdown, and the line is `Narrow`. A queue of 39, 20 and 39 ms in turn is never twice in vain, so it stays so, and its rate falls to 64 kbit/s.
3. `Hubs` leaves out local links, so both hubs are liars. The seat's own stream goes to hubs alone, even if another asks.
4. Hubs are replaced only while `outside` has a queue under a frame. So they never are.

The victim is heard and so not removed, but its kart stands. It also remembers its line as thin. [The journal](thin-lines.md#left-as-it-is) has the two halves apart, and says 2 s. The threat model has neither, and P22 is broken by a minority.
To choose no hubs while any link is local ends steps 3 and 4. The 64 kbit/s remain, which is less than the 15 for each link that a race needs, unless the narrows go by all links.

Two lesser things are in the same commit. A seat that is out and fetches a big snapshot switches off the narrows of whoever serves it, so one liar can overflow a thin line in a game with a big state.
And any drop marks both hubs as failed for good, so three unlucky drops leave a seat among eight with none. No test or model has a lying hub.

### 2. Fewer than a quorum can now remove seats that race (`4351253b`)

An active seat is timed out by `min(quorum, max(M + 1, |played| − m))` marks. A liar can sign `expired` at any time.

| liars | before | now |
|---|---|---|
| 3 of 5, or 4 of 7 | could time out a seat that was out | remove every honest seat in one frame, with nobody out |
| 4 of 8 | could time out two seats that were out together | remove every honest racer, as soon as one seat is out |

Honest voters record that, since it follows from the roll. The liars are then a quorum. That is beyond a minority, so no promise breaks, but the threat model still states the first column.
To want a quorum for an active seat would restore it, and let one liar of five keep a late seat.

Within a minority no way was found. An honest mark takes a whole window beside a quorum, no window runs before the start, and a voter's own pause counts as one frame.

### 3. Three tests lost their seeds as they became rows (`518f91cb`)

| race | it failed | seeds before | now | measured after | unmended code would pass that |
|---|--:|--:|--:|--:|--:|
| `a-clock-step-beside-two-liars` | 14 of 200 | 200 | 20 | 0 of 40 | 5% of the time |
| `a-clumpy-line-among-twelve` | 10 of 100 | 100 | 20 | 0 of 10 | 35% |
| `a-far-seat-gives-up-its-delay` | 27 of 60 | 60 | 8 | 0 of 12 | 0.1% |

The last column takes the seeds as fresh draws, since each change of a rule deals them anew. The second race is not shown to be mended. They [have their seeds back](second-reading-of-version-7.md#the-three-regressions), and pass.

### 4. A lane of the gate that is terminated may pass (`ddba58e7`)

`await` drops the status of `wait`, and goes by what the lane's `EXIT` trap wrote. After `SIGTERM` or `SIGHUP` that trap should see the status of the last command that finished, which is 0. The step under way then has no verdict, and nothing fails.
`SIGKILL` is noticed. A trap that exits with 143 would mend it.

### 5. An input needs three witnesses, and no attack in the lab meets that (`7187342a`)

The release tested that a dying peer's inputs count if they reach one rival. It became two, and is now three. That is a real change of rule, and is argued and in the model. But a player who reads P4 would not agree that it is as strict.
The lab's liars never say that they have room. So every attack runs with one outvoted, while real cheaters on one continent can choose two. They then need two honest jurors for a drop, and not three. No liar of the lab promises and then lacks.

### 6. One liar can have all jurors sign in every other frame (`3a2cc419`)

Each fall in a seat's declared delay refreshes the lazy fields at once, and nothing limits how often it may fall. Where that moves its deadline, each honest mark changes, and each change is a signed run to all.
That is the load which [fills a thin line](thin-lines.md#what-was-tried). `restless_until` guards against the same from a stream that hovers. It is now [bounded](second-reading-of-version-7.md#the-three-regressions).

### 7. Links

- **A race's folder has a hidden player's address.** `whereabouts.json` keeps the relays' logins, whose user name is the address that asked the league (`73cd80a0`). Folders are passed on for `replay` and `check`. A keyed hash of the address would serve the quota as well.
- **An earlier rival can fill a hidden player's relay for a whole session,** and not "for some minutes". An address always permits its own relay's, and anyone whom the league admits has a login there.
- **A rival can triple its link's traffic** (`01b97841`). It names an address in reserve, says that it is deaf, and answers as two processes. Each datagram then goes three ways, of which the uplink's pace counts one. The victim need not have a reserve. On a thin line that can cost inputs.

### 8. Smaller gaps in checks

- `stand_still` has all honest voters late, or none. No model has voters who differ, `overstayed`, the refused countersignature, or `dd8e2350`.
- `KeepsNone` passes with no result, which is how two thirds of its race ended before. It has 7 seeds.
- `replay` confirms the removal of any seat that drove in the last frame, with any reason and not only `TimedOut`. X11 in the known issues names only strikes and voids.
- `a_liar_that_keeps_changing_its_halt_stops_no_strike` was changed to bring about a strike (`e022affa`), but does not assert one.
- The audit now runs 32 races on 20 cores beside the stack, where it had 32 cores alone. It excuses what a busy machine may have caused, so it may demand less.
- Patroni from 3.2 on should raise a `ttl` under 20 s to 20, so the 8 s of `18d779c5` would hold only for 3.0 and 3.1. That is from memory.

## Found sound

| | why |
|---|---|
| Forging or reading a check | It has a key for each way, pair and race's name, and a random nonce of 96 bits. A restart has the same key and new nonces. The league has neither secret. |
| Replaying one | An answer counts once, on the pair that was asked. A question brings an answer and a question back, and news is rationed. |
| Aiming a race at a victim | Data goes only where a random number came back from. Someone on the way can put itself in the path, as with ICE, and reads nothing. A rival or the league can aim only checks, and those are rationed. |
| A hidden player, on the network | It offers and sends by relays only, has no reserve, and stays hidden at a rejoin. |
| `d6afbec6` | It still needs a pair that has answered. |
| The TURN client | A grant must be signed. A refusal or a redirection needs the request's number. It is sent on once, and never from the internet into a home. |
| `f63576f4` | It has its argument, model and mutant. A liar who reports less than it acknowledged can lower the bound, but the argument is for no liar, as before. Its two changed tests keep their refusals. |
| Promises (`7187342a`) | Of `x + 1 + m`, `x + 1` never sign a lack. Five mutants hold its conditions. |
| `e022affa` | It only puts off a complaint. |
| `resigned-and-recovered` | A seat that is paused for 31 s must be last by P7. The old demand lives on within a window. |
| `fc53e217` | It excuses more only if the seat was timed out, and was missed for a whole window by the checker's own count. |
| `841021ef` | It allows only drops, of a seat that is removed from before that return. An input of that seat's that counted is still flagged. No spoiled trace tests the limit. |
| `5a98e1be` | It gives the same answers, since a quorum never grows as members get fewer. A test compares the two. |
| `dd0e633d`, `231f167c`, `58e351c5` | The seeds and demands are the same, and panics pass on. The tap that went asserted nothing. |
| `bc3bca0c` | Waits are shorter, and an outage must have dropped something. It lasts 7 s, and no longer 7 or more. |
| `1b175650` | It looks for a known issue on more seeds. |
| The gate's steps and profiles | No step or seed is dropped, and none is retried. `suites` keeps assertions and overflow checks for the workspace's crates. |
| The screen's commits | `max_lead` is 0 by default, and releases only frames that stand. The cushion's two changed tests follow its new rule. |
