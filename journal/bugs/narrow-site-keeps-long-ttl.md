# A site that drops large packets keeps a long TTL's record past 15 s

- **Found by** an independent model-run test.
- **Status:** open. No fix was attempted.
- **Cause:** the owner leaves its blocked node for a sound neighbour after 2.4 s. Its writes do not reach that one, but it gives the new link the usual 3.4 s before it says so. The cell then keeps it for its TTL.
- **Shows:** one site, which is no voter, loses all that it sends in packets of over 1,000 bytes. Its owner has a TTL of 10 s and writes 2,000 bytes at a time. The record moved after 16.4 to 17.1 s without a saved write, in three runs.
  With a TTL of 7 s that took 14.0 to 14.8 s, and with 5.5 s it took 12.7 to 13.5 s. 0.6.0 took 16.5 s in one run.
- **Test:** the case `failover/site-drops-large-packets-keeps-long-ttl`, which is expected to fail.
