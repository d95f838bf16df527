# Standbys that no grant could reach passed a record to each other for ever

- **Found by** an independent model-run test (`cases/failover/cut-standbys-take-turns`).
- **Showed:** two standbys behind a path that drops large packets had the record in turn, for 7 to 10 s each. A healthy one never got it.
- **Cause:** a session forgot [its stall](grant-never-reaches-heir.md) once it awaited nothing, which is as soon as it had been evicted. Its probe was small, so any new connection would have cleared it too.
- **Fix:** only a large packet shows that large packets cross. A stalled Go session that holds nothing, and may inherit or fail back, stays stalled until its node has echoed 2 KiB (`echo` in `Renew`) or has answered an operation.
  That alone took 16.3 s, since each standby had to fail once. So a leader also puts last the standbys at the site of an owner that renews and is cut off. The case now takes 8.7 s.
- **Not chosen:** probing idle standbys in advance. A large probe that cannot cross blocks its connection, and with it the small writes of every session of that client.
- **Cost:** such a standby inherits nothing while the fault lasts, not even a small record, and its echoes block its client's connection. A healthy standby beside a cut owner is passed over for a farther one.
- Heirs at different sites, or in a queue, [still failed one after another](cut-waiters-fail-one-by-one.md).
- **Tests:** `TestAStandbyThatMissedItsGrantIsStalledUntilALargePacketCrosses` and `TestAStandbyBesideOneThatWasCutOffInheritsLast`, which failed without the fix, and the case.
  For the second, the simulator no longer counts as healthy an owner that says it is cut off.
