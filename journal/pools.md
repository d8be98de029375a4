# Pools, and what a race costs

The figures are yet to be taken. [Leases](leases.md) has the design.
