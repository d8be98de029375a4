# The promises, checked on efde7019

On 2027-01-09, by three testers who wrote none of the code, on real processes. That commit is the first of version 6. The machine's load was 60 to 230, so the evidence on timing is weak.

| part | what ran | new bugs |
|---|---|--:|
| The core | 936 recorded races of 2 to 12 seats, with 928 kills, 893 pauses, 593 hung games, 1,004 cuts, 839 leaves and 581 old or empty disks. 66 with liars, wrong physics or jumps of a clock | 2 |
| Clients | 82 races with a frozen and a second launch, over iroh, a relay and WebRTC. 40 runs in Chromium and Firefox, 26 races in C and 7 in C# | 7 |
| The league and files | 580 races and 2,587 receipts, through 11 full SQLite disks, 5 recoveries from a WAL archive, 8 failovers, 4 old disks and 3 restores. The upgrade from 5b4cea25, with 94 killed starts | 4 |

No load had a second result, an undone frame, a false void, a panic or a lost paper. Reading the code found two wrong ratings (L881, L882), a false state in `replay` (W901),
and four ways in which a frozen game kept its player out (R861, R862, D863).

The core's record was held to P1 to P24, P26 to P49 and P71 to P89. Its checker caught 21 of 21 spoiled records. P25 was not checked, and P90's script still assumes version 5.
Its other flags were put down to X2, X3, X8, X12, R326, outages of over a minute, overload, or that checker. They were not all traced.

The scripts that first showed the bugs of 5b4cea25 ran again, but for those of Bevy and of protocol 4's league. Of 67, 65 hold, 13 of them after a change of the version that they name.
One shows L319, which is open. The other showed a new bug, D902.

## Leads that nobody has followed

- A first process that takes its seat back needs 6 to 7 s to race again, and once, with sticks among ten, it never did.
- Once, under overload, a woken game with `--relay-only` seemed to keep its live successor out for 9.8 s.
- A `call.json` that a full disk has refused is never saved again, which could hinder recovery after a restore.
- Not tested: old and new copies of a league together under load, PgBouncer, a league's clock that jumps, the release of TURN relays, a kill of a whole browser, and a real late proof in the page.
- [The leads before these](promises-on-8093685b.md#leads-that-nobody-has-followed).
