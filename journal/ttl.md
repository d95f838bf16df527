# The default TTL

## The problem

The TTL is the largest part of the write gap: 1.7 s of about 3. A shorter one fails over sooner, but
must still ride out an outage of 1 s. An owner renews every 200 ms, and it doubts its leases when no
renewal that it sent within the TTL has been confirmed. So it needs the outage, a renewal period or two
and the confirmation's round trips.

## The options

    kestrel drill blips --regions 5 --sites 3 --fault-for 20s --ttl 800ms
    kestrel drill region-dark --regions 5 --sites 3 --ttl 800ms

The fleet is small (3,000 records, 200 to a site), so that the gap shows detection and not the burst.
`blips` adds 1% loss, 20 ms of jitter and about eight outages of up to 1 s, drawn from the same seed each time.
There were three runs of each, with the TTLs side by side and a larger drill beside them, on a 32-core
virtual machine (`18a30a5`). Its host withheld 0%, 3% and 2% of the processors' time.

| TTL | Write gap p99, s | Records wrongly moved by blips | Times a lease went into doubt in blips |
|---|---|---|---|
| 0.5 s | 1.48, 1.54, 1.57 | 200, 200, 0 | 158,100, 127,800, 162,400 |
| 0.8 s | 1.54, 1.45, 1.54 | 0, 200, 0 | 1,400, 2,000, 1,400 |
| 1.1 s | 1.61, 1.57, 1.53 | 0, 0, 0 | 1,000, 2,000, 1,000 |
| 1.4 s | 1.67, 1.55, 1.68 | 0, 0, 0 | 1,000, 800, 1,000 |
| **1.7 s** | 1.92, 2.03, 2.01 | 0, 0, 0 | 0, 0, 0 |

No run had a violation: a TTL that is too short costs availability, and fences keep the data safe.

## The choice

The curve is flat below about 1.3 s. A dark region takes its cells' leaders with it, and nobody can
expire a session until a new leader stands, which took 1.13 to 1.30 s. The election must ride out the same
1 s outage, so it cannot be made much sooner. A shorter TTL can help only when an owner dies and its
cell's leader lives, which this table does not measure.

1.4 s would save about 0.35 s, and moved nothing in these runs. But one minute of blips is weak evidence
that it never would, and in each run four or five controllers were told to stop acting. 1.7 s is the
shortest that we tried at which no controller noticed the outages, so it is the default.

## The minimum is not usable between distant regions

At 0.5 s even `kestrel drill calm --calm 20s`, with no fault, put leases into doubt 158,400, 47,200 and
132,800 times. A renewal period and the round trips to a majority leave almost nothing of 484 ms. In the
second run, the one most disturbed by the host, 800 records moved wrongly and 32 writes failed. We did not
find out whether a pause of the machine caused that. Such a TTL suits only voters that are close together.
