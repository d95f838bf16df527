# Blips hid for ever that an owner's writes did not reach its node

- **Found by** an independent model-run test (`cases/failover/blips-hide-stalled-owner`). The developers added `python-blips-hide-stalled-owner`.
- **Showed:** on a path that drops large packets and is down for 0.4 s in every 2 s, a Go owner saved nothing and still had its record after 60 s. In Python that took blips of 0.9 s.
- **Cause:** an unanswered [probe](owner-cannot-write-to-its-node.md) counted only if no renewal had been late meanwhile, since the node might be only slow. That excuse had no end. Python excused silent events in the same way.
- **Fix:** the excuse lasts only while a failover could still come in time: 6.7 s with the default TTL, 5.2 s with one of 5 s, and not beyond the first probe with a longer one.
  After that a session is stalled as soon as its node answers renewals. The cases take 10.2 and 10.4 s.
- **Cost:** with a TTL of over 5 s, an outage of over 3.4 s during a write can make a Go session try another node as the outage ends.
  Owners on whole paths kept their leases for 35 s of blips of 0.9 s, and for 50 s at 10% loss each way, or 25% with a TTL of 10 s.
- **With a long TTL:** a blip can hold up the last good renewal. With a TTL of 10 s Go took 11.5 and 13.9 s. With blips of 1.5 s in every 3 s, five of 24 Python owners took 16.1 to 19.1 s (`cases/failover/blips-hide-stalled-long-ttl`).
  Python starts its probe from the thread that a blip holds up, and each step of the probe had the whole patience.
  With a TTL of over 5 s, renewals now say stalled once a write has gone 3.4 s with no answer to it or to a probe, until a probe is answered. The case takes 11.0 to 13.6 s.
  A first attempt that spared the renewal which starts the probe took 16.1 s. The cost is that the first renewal after an outage during a write does not count.
  `test_with_a_long_ttl_a_late_probe_counts_as_a_stall_until_it_is_answered` tests that.
- **Tests:** `TestBlipsHideAStallOnlyUntilAFailoverIsDue` in `client` and `test_late_renewals_hide_a_stall_only_until_a_failover_is_due` in `python/test_faults.py`, and the cases. All failed without the fix.
