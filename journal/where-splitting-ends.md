# Where splitting ends

## The problem

A region split its cells until they had 32 MiB each, or two sites. At the grown density a site has 15 MiB, so it ended at two sites.
On the slice that gave a gap of 45 s, where cells of five gave 8 s and cells of twenty 13 s.

With five sites to a cell, each site has one replica. Smaller cells take no bytes or writes off any node, and each has its own rounds, syncs and heartbeats.

## Options

| Floor | Verdict |
|---|---|
| Five sites, always | Rejected. A region of four sites could never split, and one replica's loop would limit a busy cell |
| A rate alone | Rejected. A large, quiet region would keep one huge cell. And 170 to 330 writes a second, at which a cell is cheap in the calm, would still allow two sites at this density |
| **Five sites, unless each cell keeps 1,000 events a second, or they average over 96 MiB** | Chosen. A round of 20 ms then has twenty events |

Oversized cells are split to 64 MiB. Two sites remain the least.

## Gain

In the balancer's tests, twenty sites of the grown density end with four cells, where they had nine. Sites of 37 MiB still end with ten. The slice was not run again.
The limits of 1,000 and 96 MiB were chosen to lie beyond the grown fleet's cells of five, which have 833 and 73. No run compares them with others.

A region that has already split further keeps its cells.
