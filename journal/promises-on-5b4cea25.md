# The promises, checked on 5b4cea25

On 2027-01-09, by three testers who wrote none of the code, on real processes. The machine had 32 cores and a load of up to 140.

| part | what ran | new bugs |
|---|---|--:|
| The core | 429 recorded races of 2 to 12 seats, with 400 spectators, 510 kills, 668 pauses, cuts, and old or empty disks. 48 with liars, wrong physics or wrong clocks. 25 with a power cut of an ext4 image. 298 checks of commands | 8 |
| Clients | About 85 scenarios with Chromium, Firefox, native guests and the window. Two were soaks behind NAT, with 61 faults | 12 |
| The league | 340 races behind nginx, TLS and PgBouncer, with 9 failovers, 5 old disks and 22 kills. Five recoveries from a WAL archive. 900 scripted races of teams | 9 |

No record had a second result or an undone frame, and the league lost no confirmed paper. The page did lose a result that it had kept (D481).

The core's record was held to P1 to P24, P26 to P49, P59 to P61, P71 to P81 and P83 to P90. Its checker caught 21 of 21 spoiled records. D242, R48 and X8 recurred.

## Leads that nobody has followed

- On far links, a stall of 0.7 s every 4 s kept seats out for 189 s.
- Spectators missed four results among 11 or 12 seats. Three were probably starved.
