# Pools, and what a race costs

[Leases](leases.md) has the design that lets a copy call races from memory. This page has where players wait, and the figures.

## The question for separate machines

Written before they were borrowed. One machine can't say, since the load, the proxy, the copies and PostgreSQL need over 100 cores together.

1. Do seven copies and a primary of 8 cores hold 5,000 races a second for 10 minutes, through HAProxy with TLS, with 5 million players, 5,000 pages a second and checkpoints, at a p99 of 0.7 s? If not, which part is full?
2. At that rate, are a killed copy's pools served in 5 s? Is no roster late when the primary crashes, and are receipts normal 10 s after the promotion?
3. At 2,500, do rosters go on through a minute's hang, and is the backlog counted in 30 s?
4. Was it connections that made the prototype collapse? The same fault, with HTTP/1.1 from the proxy to the copies, would show it.
