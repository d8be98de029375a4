# Deploying a league

Nothing deployed the league: there was no unit, dashboard or alert, and each operator had to find out how to fail over without losing a receipt. `deploy/stack` is the answer.

## The programs

All are Debian's, so one `apt-get` gets them. None of the alternatives below was built or measured.

| job | chosen | passed over |
|---|---|---|
| Supervision | Supervisor, which runs as any user and in any container | systemd, and Docker Compose, which need a host or an engine that CI lacks |
| Failover | Patroni, with three of etcd | pg_auto_failover, whose monitor is one more database that has to be up for a promotion |
| TLS | HAProxy, which asks each copy for `/health` | nginx, whose free edition finds a hung copy only by failing players |
| A dead relay | A TLS probe, and the players' own timings | coturn's exporter, which Debian's build lacks |

**Three databases, and not two.** With two, a promoted standby either confirms receipts on one disk, or confirms none until the other is back. With three, it can be strict and still serve.
Both standbys are synchronous, so that neither can be ahead of the one that is promoted and have to rewind first. The price is that a standby which hangs holds up commits for 5 s.

## What the trials found

**Patroni 3.0.2 can lose confirmed data by itself.** In one of the first two runs in which a primary hung for 17 s and then woke, it took the lock back from its successor, and both others were rewound to match it.
With etcd's third API, that version renews its lock by a plain write, on the word of a cache. With the second it compares and swaps, so the stack uses that.
An old primary can still take a lock that is free just then. So `deploy/pg_rewind` refuses to go back a timeline, and a trial hands the lock to an old primary to show it.
The first remedy for that state was to restart the old primary. It failed in one run of three, seemingly since that had struck the others off as synchronous. The guide now says to promote the successor.

**It also promotes an old disk**, if that is the first back after a power cut: the trial fails so without `deploy/catch_up.py`. The first version of that only waited while another server was ahead.
That hung for good when the old disk's was the only name that etcd had as synchronous. Now it copies the other's log.

**A wrong measure.** Normal service first seemed to take 12 s after a planned switch, and 13 to 27 s after harmless faults. Half of the timed tables had the same four players each time,
whom the matcher holds for 3 to 10 s with no fault at all. Those still race, and their failures count, but only newcomers are timed.

**Slots.** A standby can't stream until the new primary has made its slot, and no commit goes through until one does. With slots, service was normal 2.9 to 4.4 s after a promotion, in 11. Without, it was 1.1 to 5.1 s, in 60, mostly on a busier machine. So the gain is small, if there is one.

**Supervisor restarts a part at once** if it never gives up, which took most of two cores while four parts could not start. Each now pauses for a second first.

## Several introducers

One has a single thread and takes 10,000 callers, which stopped a league at [1,250 races](where-the-time-goes.md). A room is only its path, and introducers share nothing, so the proxy picks one by a consistent hash of the path.
That alone is wrong: when one comes back, the rooms that had moved get their later guests sent to it, and those meet nobody. So the proxy also remembers each room's introducer for as long as a socket is in it. `keeps_each_room_together` failed without that.
It first counted one introducer's connections, and so failed once in four runs, most likely on idle ones of the proxy's. The proxy now names the introducer in each answer.

They must be on the proxy's loopback, since an introducer takes only 256 callers from any other address. So the proxy's machine bounds them, at about 10,000 callers a core. That was not measured.

## How soon a silent primary is replaced

Patroni's lock lasted 15 s, and nothing is confirmed meanwhile. It now lasts 8, with 3 s for etcd to answer.

| seconds to the promotion, one trial each, at a load of 100 to 290 | 15 s | 8 s |
|---|--:|--:|
| The primary hangs | 16.8 | 10.5 |
| Its machine is lost | 14.7 | 7.8 |

The price is that a Patroni which stalls for 8 s loses its primary, which costs a few seconds and no receipt. Less was not tried: the lock must outlast a round and two such waits for etcd, whose own election takes up to 2 s.

## Not tried

Real separate machines, a cut network, disks that lose what was not synced, a load above about ten races a second, and the dashboard in Grafana, which neither Debian nor conda-forge offered.

## Repeated under load

On four cores, at a load of 70 to 670 on the machine's 32:

| | passed |
|---|---|
| `.ci/league` | 7 of 7, in 281 to 417 s |
| The stack's `machines` | 12 of 12 |
| Its `faults`, with all 50 queries of the dashboard and the alerts, and the labels of legends and variables | 6 of 6. Six runs before those failed at its new check that the proxy keeps recent books, rightly: their build was from before [the mend](checks-in-a-race.md#answers-that-may-be-old). |
| `slow_senders_are_few…` and `an_old_database_calls_no_life…`, six at once | 72 of 72 each |

The last two runs of `.ci/league`, and the last three of the stack, had a `join` that asks for recent books.
The first of those two tests would still fail if its process stood still for 20 s, since its request would then be stale.
