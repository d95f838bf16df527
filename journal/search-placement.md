# Placing work without collisions

## The problem

A limited answer came from one site, 200 times of 200. With 21 tools that took the least loaded host, 93% of claims failed. A claim took a whole host, and listed every record.

## Queries

- **Spread.** A member takes one match of each site in turn. With `--max-per`, a returned host stands for those that it kept out. So one that expires on the way flags the answer,
  and of two reports of a host the better is kept, not the younger.
  Spreading is not free: for 100 hosts of 200 sites the simulator spends 0.22 to 0.26 ms on a query, against 0.14 to 0.17 before these changes.
- **Near** is an order: the distance, plus a fraction drawn from the host's ID and a salt. That reuses the merge of ordered answers, and rivals get different hosts. Asking regions in rings would spare the far ones. Not built.
- **Totals.** Each group cannot add up its own hosts. One that crosses an edge is in two groups, whose members may have different batches, so any rule for which of them counts it gives 0 or 2 at times.
  One member of each region therefore pulls its groups, drops duplicates and adds up. A total travels as a row with the age of its oldest report, so every rule for ages and freezes holds for it unchanged.

The checker has its own rule for each kind, and hosts that die and return. Sixty simulated storms broke none, and it finds five planted bugs.

## Reservations

| Option | Outcome |
|---|---|
| One record for each host, with a ledger in its value | Three commits, and a part leaks if its maker dies |
| A record for each slot | Amounts of different sizes take a commit each, and rivals collide on slots of a host that has room |
| A new operation in the cell, which adds up and refuses | One commit, and never two losers. But it changes the log's format, snapshots and moves of homes. Not built |
| Create a record whose key has the amounts, then list the host's | Chosen: one commit and one read, from promises that exist |

Of any reservations that are held together, the last to be created listed all the others. Two that race for the last part may both give up.
The host names the home, since its site changes at a stand-in. A record outlasts its lease, and only a holder can delete it. That holder would count as a reservation, so it has a name of its own.

`search/rivals-share-hosts` has 21 tools take the least loaded of 90 hosts, among the best 32, while a region is cut off for 12 s. In its first run all 420 jobs were placed.
Of 433 attempts 13 failed, 4 of them for lack of room. No host was overbooked, and all ended free.
