# A drained controller took its records back at a neighbour

- **Found by** an independent model-run test (`cases/clients/drained-controller-fails-back-away`). It came with [failback for sessions that open elsewhere](session-opened-away-misses-failback.md), and was in no release.
- **Showed:** after `kestrel drain --site S` or `--controller meter@S`, S's node stopped. A controller of S with `--failback` started again, opened at the neighbour and got its records back.
- **Cause:** its own site was checked only against the sites that are off duty, and not against operators' drains.
- **Fix:** nothing fails back to a session while a kept drain holds for its name at its own site.
- **Left:** such a session was not drained itself, until [a later fix](neighbours-retirement-benches-standby.md).
- **Cost:** none.
- **Test:** `TestNothingFailsBackToADrainedControllerThatOpensElsewhere`.
