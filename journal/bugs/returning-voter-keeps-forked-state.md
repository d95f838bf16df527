# Replicas with different histories both answered

- **Found by** an independent model-run test (`cases/media/returning-voter-keeps-forked-state`).
- **Showed:** after a wrong vouch the absent voter returned with the lost write. Status was healthy, and reads flipped between two values.
- **Cause:** the recovery election used a term that the absent voter had used. Raft takes entries of one term and index for the same, and never looks below a commit index.
- **Fix:** a vouch now [leaps to unused terms](vouch-accepts-recent-image.md). Heartbeats name the last entry applied by its term and, from format 7, a running hash of all before it. Replicas that differ exchange no Raft messages. One that differs from its leader stops, moves its files to `GROUP-N.forked`, and catches up. Status is degraded for as long as that folder is there.
- **A wrong first version** gave way to any leader of a later term. An image from when the group had one voter could then have had every true replica set itself aside. Most of a replica's own voters must now follow that leader.
- **Cost:** about 14 bytes in each heartbeat, and one hash of each entry. The site also deletes its history for feeds, which other sites have too.
- **Limit:** a voter that returns after it has been replaced is dismissed, and its files are deleted with no notice.
- **Tests:** `TestAReplicaWithAnotherHistoryStopsAndAnswersNothing`, `TestNobodyGivesWayToALeaderThatItsVotersDoNotFollow`, `cases/media/wrong-vouch-repeats-fence`.
