# Why heirs hold no copies

## The problem

After a region goes dark, 130 MB of values must reach the heirs before they can write. If each heir
already held a current copy, a grant would need to carry only a fence and a version.

**We did not build this.** We bounded its gain by a measurement, and counted its cost on paper.

## The most that it could gain

With values of 16 bytes there is next to nothing to deliver, as with perfect copies.

    kestrel drill region-dark --regions 5 --sites 20 --records 65000 --writes 3300 --value-bytes 16

That is one cell of the reference's size in each region. There were three rounds, with three drills side
by side on a 32-core virtual machine (`18a30a5`). Its host withheld 13%, 0% and 4% of the processors'
time. The 1 KiB drill ran twice in each round, before and after the other. All passed.

| Values | Grant gap p99, s | Write gap p99, s |
|---|---|---|
| 1 KiB, before | 2.33, 1.99, 2.24 | 2.99, 2.44, 2.54 |
| 1 KiB, after | 2.70, 2.03, 1.98 | 4.03, 2.47, 2.52 |
| 16 bytes | 2.12, 1.79, 1.95 | 2.30, 1.91, 2.11 |

In the two calmer rounds the write gap fell by 0.4 to 0.6 s. That overstates the gain, because small
values also shrink the first writes, and copies would not. The grant gap, which is the part that copies
shorten, fell by 0.3 s at most.

We did not repeat this with a whole region of 200 sites. There, delivery ends 0.9 to 1.2 s after the expiry
commits, and over 3 s after in the two slow runs of [etcd.md](etcd.md). Those times bound the gain at that size.

## What it would cost, on paper

At the reference's 33,000 writes a second to 650,000 records of 1 KiB:

| | Without | With one copy |
|---|---|---|
| Copies sent of each write | 4, to the followers | 5 |
| Extra traffic | | 34 MB/s, or 2.9 TB a day |
| Extra memory in controllers | | 670 MB |
| Values sent in a failover | 133 MB | Those not yet copied, and all whose heir changed |

Every four seconds the copies would move as many bytes as one failover does. Copying only now and then
would cost less, but leave stale just the records that are written most.

Copies also need each record's heir to be named in advance. Today the cell picks heirs at the expiry, among
those it has just heard from and that have room. An heir named earlier may be dark or full by then, so the
present path would have to stay as well.

## The choice

Values travel with the grant. If the gap must shrink, smaller cells gave 0.1 to 0.4 s with no new mechanism
([cell-size.md](cell-size.md)).
