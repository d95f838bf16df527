# Moving a home

## Who drives

A frozen home serves nobody, so whatever unfreezes it must be at least as available as its cell.

| Driver | Why not |
|---|---|
| The operator's command | Ctrl-C leaves the home frozen |
| The region's steward | Records would depend on a parent, and a move between regions has two |
| **The old cell's leader** | |

The freeze names the target and its voters, so the old cell's log holds all that a driver needs.
Each leader looks for frozen homes every 2 s, and every 20 ms after notice of a move. The target
says how far the copy has come, so a new leader goes on from there.

Only the target's log decides: by the last page, or by a refusal. A driver that fails for any
reason asks the target to refuse, and thaws the home only on a committed yes. Two drivers at once
can therefore call a move off, but cannot have two cells serve. The cost is that a target without a
majority holds the home frozen, so a move starts only towards a cell with a voter to spare.

The directory learns last, from the cells' own statistics. Old entries are never deleted: maps
arrive in any order, and a deletion that overtook the new entry would make the home unknown.

## Cold connections

The first moves on the test network put every lease of the home in doubt, although the home was
only 2 MB. It crosses two connections that have carried nothing so large: old leader to new leader,
and new leader to its followers.

Three moves of 2,000 records of 1 KiB between regions 90 to 170 ms apart, during
`kestrel drill calm --regions 4 --sites 3 --records 24000 --writes 300`; one run each, on a busy machine:

| | Slowest write | Leases in doubt | Failed writes |
|---|---|---|---|
| Freeze at once, export by linearizable reads (commit `fcf7200`) | 2.84 s | 6,000 of 6,000 | 0 |
| Pad both connections with 4 MB first, export from the local replica | 1.09 s | 1,011 | 0 |

The command takes up to 3 s longer, while the home is still served. Copying before the freeze and
sending only the changes after it would make the pause independent of the home's size; it was not
built, and the balancer leaves homes of over 20,000 records alone instead.

## Balancing

Load is a home's changes a second, which the cell counts anyway. Because a move is not free, a
region makes at most one in two minutes, only from a cell that is both busy and well above the
mean, only if the busier of the two cells ends up a tenth lighter, and never while a voter is away
or a record lacks an owner. These thresholds are judgement: they are tested on a model, not measured under real skew.
