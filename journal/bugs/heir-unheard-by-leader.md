# A standby that only the leader could not hear never inherited

- **Found by** an independent model-run test (`cases/failover/heir-unheard-by-leader`).
- **Showed:** with the link between the leader's region and the standby's down, a crashed owner's record had no heir for 45 s.
- **Cause:** the leader named heirs by its own hearing alone, although a majority without it keeps a session alive.
- **Fix:** the leader asks the other voters about the sessions that it has reported and that live on, and takes a majority's word. Drains and failback use the same word. The case takes 1.7 s.
- **Tried first:** asking about every session unheard for 0.7 s. On a full machine that is most of them, so it now takes a report.
- **Cost:** while a link is down, up to four datagrams to each voter five times a second.
- **Test:** `TestAStandbyThatOnlyTheLeaderMissesInherits` in `internal/lab/sim`.
