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

The command takes up to 3 s longer, while the home is still served.

## Large homes

`kestrel bench growth` moved 650,000 records in 17 times as long as 65,000. Its profile showed no quadratic step. There were
two costs: the copy went one page at a time, and afterwards the new cell repeated each lease to its owner with the value.

On an otherwise idle virtual machine, on loopback:

| 650,000 records of 1 KiB | Frozen | Until every lease is believed |
|---|---|---|
| One page of 2 MB at a time (`7e6adda`, one run) | 23.5 s | 50 s |
| Up to four pages in flight, cheaper reads and installs (`563a384`, two runs) | 12.8, 13.8 s | 27, 27 s |

65,000 records were then frozen for 1.2 s, so the copy is close to linear. The whole move still seemed to take 19 times
as long, but the small one was now over before any lease came into doubt, and the benchmark never waited for its repeats.
The window narrows while a page takes over a second,
so that a thin link still meets each page's timeout. The protocol is unchanged, and the model already let pages arrive in any order.

**Repeats without values.** A session never starts a lease from a repeat, unless that is the answer to its own acquire. So the
cell leaves the value out if the lease was inherited, handed over or has been written. It drops the acquire's ID with it, so that a
client that is wrong about this gives the record back instead of believing in an empty value. Clients must ask for this, since
an older one may store whatever a grant carries. The benchmark now always waits for the new cell's confirmation.
With 650,000 records the time beyond the copy fell from 14 s to 4 s (`e6f9b74`, one run). The host withheld processor time in that
run, and the copy itself took 20 s, against 1.4 s for 65,000.

**Copying before the freeze was not built.** Sending only the changes afterwards needs a new saved phase for the leader to resume, a
record of what changed or was deleted since each page, and a target that overwrites. Freezing and serving would still visit
every record, and the repeats would remain. That is a second protocol, for homes a hundred times the reference's size and more; the
balancer leaves homes of over 20,000 records alone instead.

## Balancing

Load is a home's changes a second, which the cell counts anyway. Because a move is not free, a
region makes at most one in two minutes, only from a cell that is both busy and well above the
mean, only if the busier of the two cells ends up a tenth lighter, and never while a voter is away
or a record lacks an owner. These thresholds are judgement: they are tested on a model, not measured under real skew.
