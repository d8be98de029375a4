# Leases: calling races from memory, and without the database

## The problem

The queue was in the database, and every signed request waited for the commit of its nonce. On separate machines that stopped at 2,500 races a second, called nobody in an outage, and did not recover from one of a minute.
A prototype kept a pool's players in one copy's memory and wrote each race once, with its result. It held 5,040 a second, but 23 of 165 tests failed: a key could race in two pools, a request was good at each copy, a bar was not seen during a visit, and a race had no page.
[The figures](pools.md) are on their own page. This one has the design that keeps those promises, and its argument.

## The design

- **A key's row in `tickets` names its holder**, a *term* of one copy. Only the holder may call the key, and has it in its `Room` for the rest of the visit. An entry then reads nothing and writes nothing.
- **A call is written when it is made**: the race, the signed call and its keys' rows, in one transaction for all the races of 40 ms. That transaction locks the rows and checks their holder.
- **A request may name a copy**, inside its signature. Only that process takes it for new, by a set in its memory. Any other copy asks that one. A request that names none has its nonce in the database, as before.
- **With `--outage`, each copy has an heir**, named in its row of `copies`. If the database takes over 200 ms, a batch of calls is *owed*: it goes into the backlog and to the heir, and goes out once the database has it, or both the heir and the copy's own disk.
- **Taking a lease** is a write to the row. If another live term holds it, the taker first asks that copy to let go, and then writes only if the row's `turn` is still the one that it asked about.
  A copy lets go only of a key whose calls are all in the database, and which it is not just taking or barring. A holder with no `--outage` need not answer.
- **Ending a term** deletes its row in `copies`, which frees its leases. Anyone may end one that has no heir. One with an heir is ended by that heir, which first stops keeping its calls and then saves those that it has.
  Anyone else must wait until the term has *run out*: its beat has stood for `--outage` and a race's hold, or another process has had its address for a hold.
- **A bar is saved under the key's lease.** The filing's copy takes the lease, keeps the key out of its room, and locks the row in the ledger's transaction. Whoever takes the lease next reads the bars after that.

## The argument

Say that a call is *confirmed* when the database commits it with its keys' rows naming its term, or when that term's heir keeps it. Only a confirmed call goes out.

**When a copy takes a key's lease, the row has every confirmed call of that key whose race may be running, and no earlier holder can confirm another.** By induction on the takings. The last holder H lost the lease in one of four ways.

1. *H let go.* It does so only once the database has its calls of the key. It then has no guest, so it calls the key only after taking the lease anew, which raises `turn`. If that comes first, the taker's write fails. If it comes second, H is an ordinary taker.
2. *H has no `--outage`,* or its term was ended with no heir in its row. Then its calls are confirmed only by the database, under the row's lock, and with a check of the holder. So each is before the taking, or fails.
   H owes a call only to the heir that a committed beat has named, and names another only while it owes nothing. The row is deleted only if its beat is still the one that was read.
3. *H's heir ended the term.* From before it saved what it had, it keeps no more. The taker reads `copies` after it has locked the key's row, so it sees those calls. What H owes beyond that can be confirmed only by the database, which checks the holder.
4. *H's term ran out.* H owes a call only within `--outage` of sending a beat that it knows was committed, and the others began to count after that commit. So every such race is past its likely end.

The rest follows.

- **P91, a key waits for its race.** A holder starts from the row, and knows its own calls. It frees a key at the race's likely end, on a result that it has verified, or when too few seats are left for the race to run.
  For the last it counts each seat that *may* have the call. A note of a handout can be lost with its copy, so any other copy counts all but those that the calling copy has noted as untold, 10 s after the call.
- **P57, a life is called once.** The row has the key's last 128 lives. In case 4, and after a restore, the row may lack one. Then the life has waited for over 30 s, or since before the copy met this database, and is answered `missed` by its own `waited_ms`.
- **A bar holds.** The filing is a taking, so no other copy can confirm a call after it. Its own has no guest for the key until it has taken the lease again and read the bars.
- **P52, a request is good once.** One that names a copy is taken by one process, whose name is never drawn again, and which refuses any time that it has forgotten. No lease or clock comes into it.
- **P51, a receipt means the commit.** Nothing there has changed. A roster that is owed is on its copy's disk, written only once the heir has it, so a start that saves it saves a confirmed call.

Only case 4 goes by clocks, and only by their rates. All other timers say when to stop waiting.

**The model** is `leases/model.rs`: one key, a copy with an `--outage` and its heir, each of which may die or stand still at any step. It goes through every order, and each of eleven rules that is left out breaks a promise.
It is written by hand, and is not the code. It has no change of heir, no third copy, no result and no rewind.

**It found one fault, while it was being written.** A copy owed a call that its heir never got, and was then put out. When it reached the database again it saved that call unchecked, and let it go out, though the key had been called elsewhere. An owed call is now saved only if its rows still name its term.

### Where to attack it

[A second reader did](attacks-on-leases.md), and found three faults beside the argument.

- A replica that was not synchronous, or a restore under running copies, takes leases back. With `--outage` a key can then have two holders until the database is next asked.
- Case 4 takes "another process answers at its address" for death. Two copies with one `--copy-address` would break that. So would a machine whose steady clock stops while it is suspended, if its heir's does too.
- A row is swept 20 minutes after its lease was taken, at the earliest, and a guest is renewed after ten. A copy whose clock is over ten minutes ahead could sweep a live one.
- A bar that an operator writes by hand is seen when a call is saved, and so not in an outage.
- The answers that copies give one another are not signed. Nor are the database's.

## What it costs

| | |
|---|---|
| With `--outage`, a roster can go out before the database has it | It is with the heir, and in a file of the copy's `--data`, which the next start saves. That costs two flushes for each batch. Only if that disk is lost and the heir dies too does the race come back by its signed call, as lost. The call alone would have done for its result, but not for its page, nor for a race that breaks off. |
| If a copy and its heir die together | Its players wait for `--outage` and a hold. So do the papers that would bar one of them. That can't be had otherwise: to the rest, those two look just like two that are cut off and still calling. |
| Copies must reach one another | If they can't, each matches only its own players. With `--outage`, a key that moves between them then waits. |
| A race that is called off, whose copy died within 10 s of the call | Its players may wait for its likely end. Nobody can know whom it told, short of a commit before each answer. Version 6 went by its notes, and so, by reading, could free the players of a race that was running. |

## What was not chosen

| option | why not |
|---|---|
| Write a race once, with its result, and the key's row once a visit | The next holder must learn of a dead copy's calls. Without a row for each, it would have to read 72 s of all races, which at the peak is 360,000, against 5 s allowed. A race under way would have no page, and a restore could not mark it. |
| Leases that only run out by time | A holder must outlast a minute's outage, so its players would wait over two minutes after each kill. A copy can't tell a database that hangs from its own cut line, and the others can't tell its death from that cut. |
| A session's lock in PostgreSQL as the lease | A reset line frees it while the copy goes on, and a failover frees all. |
| Ask a majority of the copies | Two copies, which is what the stack has, would bear no death. One heir needs no vote. |
| Read the bars once a second | A key could be called in that second, and all through an outage that began in it. |
| Keep all of a key's nonces at its holder | Each new holder would have to refuse what is older than its lease, and a holder that was put out would need a timer to stop. |
| Give the call to the request that is open | It saves a request for each seat, but brings [L12](bugs/L12-barred-for-a-paused-copy.md) back: a player whose line was cut would be barred, or else a dodger would not. |
| Shard keys by a hash, apart from pools | Each call would need eight holders' word. |

## The row of uptime

Up to 11 sessions queued for it. One way out was to delete it, and call every rating by records provisional. That was allowed only if final ratings then depended on the set of papers alone, and they don't:
a race that is rated anew applies only what would be left of the difference, which depends on the races between. So P94 and the row stay. A copy now leaves the row if it has a note of the last half second, or if another is writing it, and so nobody waits there.
A copy whose own trouble is not yet noted ends no hearing as if it had had none.
