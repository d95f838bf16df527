# Why heirs hold no copies

## The problem

After a region goes dark, 130 MB of values must reach the heirs before they can write. If each heir
already held a current copy, a grant would need to carry only a fence and a version.

## Both sides

    sudo go run ./experiments/warmcopies -sites 20 -rounds 7

The experiment darkens a region of 20 sites, which is one cell of the reference's size: 13,000 records of 1 KiB and 660
writes a second, on the test network. With copies, each heir watches one home through the public client, and the nodes
are built so that grants carry no value. The heir writes from its copy if that has the grant's version, and otherwise reads
first. Each value holds its version, so a stale one fails the run. In both designs a home has one named heir, which is the best
case for copies.

Seven runs of each, in turn, of `9853134`, on eight cores that other work shared. Medians, with ranges:

| | Pushed with the grant | Warm copies |
|---|---|---|
| Grant gap p99, s | 2.18 (2.05 to 2.35) | 2.12 (1.92 to 2.42) |
| Write gap p99, s | 2.50 (2.28 to 3.17) | 2.42 (2.28 to 2.89) |
| Cores of all 44 nodes, before the fault | 0.71 (0.67 to 0.82) | 0.88 (0.79 to 0.95) |
| Cores of the controllers and the router | 0.22 | 0.27 |
| Values sent to heirs before the fault | none | 676 kB/s |
| Values held by heirs | none | 13 MB |
| Copies found stale | | 0 of 91,000 |

Copies gained 0.06 to 0.08 s at the median, which is within the noise; they won four of the seven pairs on the write gap.
They cost a quarter more processor time at all times. Every 20 s they move as many bytes as one failover.

The gain is small because the values were never far away. The nearest replica pushes them, and it is in the heirs'
own region. The burst that crosses regions is the heirs' first writes, and copies do not shrink that.

## Wrong guesses

- We first bounded the gain by running the drill with values of 16 bytes: 0.3 s of the grant gap at most, and 0.4 to 0.6 s of the
  write gap. Most of the latter was the smaller first writes. Replicas now also read an unheard owner's values ahead of its expiry.
- We expected many copies to be stale. None was: a region is dark for a TTL before its records move, and the watch catches up meanwhile.

We did not run a region of 200 sites. Where ten cells share the processors, delivery takes longer and copies could gain more.

## The choice

Values travel with the grant. Copies also need each record's heir to be named in advance. The cell picks heirs at the expiry,
among those that it has just heard from and that have room. One named earlier may be dark or full by then, so the
present path would have to stay as well. A controller that must prepare slowly for a record can keep copies itself, with `Watch`, as
the experiment does.
