# Why the league collapsed

[The first trials on separate machines](pools.md) fell over at 2,000 races a second, and never came back from a stall.

## The question for separate machines

Written before they were borrowed. One machine could not say. With five busy cores, at 250 races a second, it was the load that starved: its players had waited for 50 s, while each copy had under 50 in its queue.

Reading gives four suspects, each of which makes a race dearer the more the league is behind.

1. **The tour.** A player who has waited for 5 s goes to the pool of the world, which is at one copy. After a stall that is every player, and each move takes a lease anew.
2. **The matcher.** It looks at all who wait, and then calls only 200 of the races that it has found.
3. **Late copies of a result** are each verified and filed by themselves.
4. **Checkpoints** log more whole pages than there is log between two of them.

Which of them show after a hang of 30 s, in the league as it was? Does it come back without them? What is then full first, on the way to 5,000 a second, and where does its CPU go?

## The question for the second loan

With twelve copies, so that their CPU is not the limit: does it hold 5,000 races and 5,000 pages a second for 10 minutes? What follows a killed copy and a failover at the most that it holds, and a minute's hang at 2,500? Is the audit clean after those?

Shedding by the age of requests was tried, and is kept as [a patch](data/shedding-by-the-age-of-requests.patch).
