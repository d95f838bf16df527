# A home's freeze kept a record's last labels from its feeds

- **Found by** the developers, when `TestAFeedKnowsAllThatABackupWould` failed in CI.
- **Showed:** in the state machine, a freeze passed a dead owner's record into a revoked bundle. The feed kept an origin that the record had lost, so a followed backup would have restored a failback.
- **Cause:** labels are compared after each operation, but not those of parked records, and a freeze parks all.
- **Fix:** a freeze compares them before it parks any.
- **Cost:** none.
- **Test:** `TestAFeedLearnsTheLabelsOfARecordThatAFreezePassesOn`.
