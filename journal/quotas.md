# Quotas, viewers and the audit trail

A model-run trial of 0.5.0 as a shared service found three gaps. One certificate made 174,354 records on nodes of 256 MB, after which every cell refused everyone's new records.
Whoever could see status could retire a region. And after a forced revoke, a backup, a drain and a move, no log line named the operator.

## Where a quota lives

| Option | For | Against |
|---|---|---|
| In the certificate | No new state | A change needs a new certificate, two certificates of one prefix each get the whole amount, and every write would carry the limit through the log |
| At the node, from counts that cells publish | A total across homes | Counts are seconds old, and at 30,000 creates a second that is the overshoot. Each node would need every cell's counts |
| In each home, moving with it | Exact | `*/billing/` is 3,000 commands, and misses each home that is added later |
| **One list in the root's map, which each cell's leader copies into its log** | Exact, one command, covers new homes, and a move carries nothing | The limit is for each home, not a total |

Only the last was built. A total across cells needs a second quorum on a write's path, or leases on parts of the total. What must be protected is a voter's memory, which is used home by home.

The cell checks as it applies an entry, so all replicas agree and racing writers cannot overshoot. It checks only creations and writes that add bytes. Deals, moves and restores are counted and never asked,
so a failover cannot wait for a quota. The counts are not saved: a replica makes them as it loads its records, and they cannot drift from those. A new prefix is counted in one step, which the leader puts off during a deal.

A refusal is `REFUSED` with a flag. A new reason would be read as "unknown" by the clients of 0.5.0, which would then retry or give up a lease.
A full quota does not degrade status: one tenant would otherwise hold up every upgrade.

Cost, by `BenchmarkWriteUnderQuotas` on a crowded machine, three runs each: encoding and applying a write took 0.9 to 1.2 µs with no quota, and 1.2 to 1.5 µs under two. A home without a quota pays two tests of an empty slice.

## Denials

Denials were made in five places, and on a pipelined stream they are results, not errors of a call, so no interceptor sees them all. Now one function makes each denial and tells the trail.
Two callers had used a check as a question (a release outside the session's prefixes is allowed), and would have logged denials that never happened. They use a predicate.

The list of methods is of those that only read. So a new method of `Admin` is denied to viewers and logged until somebody says otherwise.

## The trail's rate

One limit for the node would let a stranger's flood of denials hide an operator's change, or another's denial. So each kind and identity has its own. The table of limits has 64 places for each kind,
which bounds the total. What is left out is counted in the log itself, so a gap is never silent.

A command such as `add-home` repeats its call until it is done, and `restore` sends thousands of pages. A call that is the same as the node's last, on the same connection and with the same outcome, gets no second line.

A replicated trail was not built. It would put a stranger's denials into a quorum's log, and lose the lines of just those changes that are made while quorums are down.
