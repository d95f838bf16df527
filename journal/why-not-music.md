# Why MUSIC's design does not scale to this job

## The problem

MUSIC (AT&T, later ONAP) is the closest prior system: a multi-site store in which a client takes a
lock on a key and then writes under it. The question was whether to build on its design.

## How we knew

We did not run it. The figures below are derived from its source (onap/music at 56ed97d, the version
on Cassandra), in a survey made for this project before any code was written.

| What MUSIC does | What it costs at 2 million records, 130,000 of them in one region |
|---|---|
| Each key has its own queue of lock references, changed by lightweight transactions | One failover is 3 transactions and 16 wide-area round trips in series |
| Nothing groups keys: no sessions, no batching | A region's failover is 390,000 transactions and 7.5 million messages: an estimated 144 to 451 s on nine default nodes |
| A lease is kept by touching its own key | Renewing each lease every 6 s is 333,000 transactions a second, with nothing failing |
| Ownership is checked, and the write is then made unconditionally | A deposed owner can be told "saved" |
| Ownership is read from one replica; eviction compares two servers' wall clocks | Safety rests on clocks and on replicas being current |

The obvious guess is that its polling for locks is the bottleneck. It is not: a failed poll is
answered locally. The bottleneck is that every key pays for its own consensus.

## What we do instead

| Per key in MUSIC | In Kestrel |
|---|---|
| A renewal | One datagram renews a session and all its leases, and touches neither log nor disk |
| A takeover | One log entry ends whole sessions and names their heirs; each further 2,048 records take one more entry, sent in the same round |
| Finding out | Grants are pushed with the value |
| Check, then write | The fence is compared when the write is applied, in the state machine that holds the value |

The same survey measured the other standard design, a lease for each record in etcd: it revokes
1,000 leases a second, so 130,000 took over 180 s. Any design that does per-record consensus at
failover loses, whatever its constants. [etcd.md](etcd.md) has the recipes that avoid it.
