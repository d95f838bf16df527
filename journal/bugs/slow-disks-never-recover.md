# Slow disks never ended a recovery election

- **Found by** an independent model-run test (`cases/disks/slow-disks-never-recover`).
- **Showed:** after a power cut, with syncs of 1.5 s on two voters, there was no leader after 91 s.
- **Cause:** the election closed before the pledges were synced. Where it was won, the next began while the voters still synced their seats.
- **Fix:** heartbeats say how long the sender's writes take, if over 0.4 s. The election, and the seating after it, allow for the slowest disk.
  Lengthening each failed election instead would have slowed those that fail for loss or rivalry.
- **Cost:** none with fast disks. Syncs of over 4 s are taken for 4 s.
- **Test:** `TestRecoveryElectionWaitsForSlowDisks` in the simulator.
