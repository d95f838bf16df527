# A benched voter waited for an expiry to get its vote back

- **Found by** an independent model-run test (`cases/failover/bench-outlasts-outage`).
- **Showed:** a region was cut off for 5.3 s, and an owner with a TTL of 10 s died there. All nodes then reached each other for 4 s, and another region was lost. The cell had no leader 30 s later.
- **Cause:** [an earlier fix](long-ttl-delays-bench.md) let the bench go ahead of an expiry, and left its undoing to wait up to 10 s. Meanwhile one region had two of four votes.
- **Fix:** a fifth voter does not wait either, with the same exception for slow disks. The quorum stays at three, so the other four can still end a session by their own timers.
- **Cost:** in the simulator that owner is replaced 10.5 s after the cut, from 10.3 s.
- **It also causes** a late failover, which an independent model-run test found (`cases/failover/returned-voter-restarts-ttl`, which now passes). If the leader is cut off 2.5 s after the heal, owners with a TTL of 10 s
  that died in the first outage are replaced after 15.6 to 19.6 s, from about 11 s, in 4 of 5 runs. The returned voter times them afresh, and is probably needed for the quorum; that was not traced. The fix stays, since a cell without a leader is worse.
- **Left:** the return takes a second or two, in which the loss of that other region is a [split during a change of voters](../../docs/known-issues.md).
- **Test:** `TestALongTTLPutsOffNoReturnFromTheBench`.
- **On crowded cores** the case failed again. A light cell's parent replaced the benched voter after 5 s, so it did that just as the cut healed, and took it back a second later.
  The voter had been dismissed meanwhile, and its site rested for 2 s before it started another replica.
  - That rest is against stale heartbeats, so one that names the site in a later entry than the dismissal now ends it (`TestASiteThatIsNamedAgainDoesNotRestAfterItsDismissal`).
    The case still failed 2 of 14 runs. In five that we traced the rescue always came, and the voter needed 3.2 to 3.7 s of its 4, or more.
  - A light group that has benched a voter now waits 6 s. With 6.5 s it missed what the stewards' tests demand of a rescue. **That moves the window, and does not close it:**
    after an outage of just over 6 s, five voters are exposed for some 3.5 s. It is part of [a known issue](moving-split-stops-cell.md).
