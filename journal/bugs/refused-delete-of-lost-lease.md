# A delete was refused, and its lease never resumed

- **Found by** the developers, when the drill `flapping` failed on two writes of a bystander.
- **Showed:** a controller in doubt deleted two records. Its session expired while the deletes waited, and they then failed as refused. The manual says that the lease then resumes, so the controller wrote on, and each write was fenced. No event told it of the loss.
- **Cause:** the last event was `Released`, which only `Resumed` may follow. So the library forgot the lost lease in silence, and still passed the refusal on. A handoff did the same.
- **Fix:** a handoff or delete that fails once its lease is known to be over is fenced.
- **Cost:** such a call no longer matches `ErrRefused`. Its text keeps the reason.
- **Test:** `TestAHandoffOrDeleteThatFailsAfterItsLeaseIsLostIsFenced`.
A lease that is refused in doubt and only then lost [still has no event](handoff-unknown-stays.md), as promised, and `Lease.Err` tells of it.
By reading, the drills' load would have written on in that case too. It now records the loss there, which the checker judges like any other.
A model-made review found that as strict on safety. It would now miss a lease that resumes and is then lost with neither event, if a fault excuses the loss. No test runs that branch of the load.
