# A change of leader made a voter copy the state again

- **Found by** the drill `memory-cap`, on two cores and a busy disk.
- **Showed:** two restarted voters took over 30 s for a copy. Their starved leader gave way, they began again, and three minutes later they were not ready.
- **Cause:** a copy already outlasted its leader. But only that leader kept the log behind the copy's checkpoint, so the next had nothing to send but another.
- **Fix:** a replica's heartbeats say which checkpoint it is copying, and every peer keeps the log from there on its disk, for as long as that replica advances.
  That alone failed the test: voters save checkpoints at different moments, and one whose last is newer than the leader's has dropped the entries between.
  So a copy of over one chunk starts from a new checkpoint, and the peers drop nothing from the moment that it is asked for.
- **Not built:** the old leader could go on sending the log, but not if it has died. Followers could always keep the log back to their leader's checkpoint, which would double it in the calm.
  Forbidding a leader to give way during a copy would leave elections as they were.
- **Cost:** one more checkpoint for each large copy, and followers' disks hold what the leader's did, within the same limits. If that checkpoint takes over 5 s, the last one is copied, and may have to be again.
- **Test:** `TestAVoterCopiesTheStateOnceWhoeverLeads` in `internal/lab/sim`, which fails without either half. In the next run of the drill on two cores the leader gave way after 49 s of the copy, and each voter installed one snapshot.
