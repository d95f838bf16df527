# Records failed back only from cells where the controller stood by

- **Found by** an independent model-run test (`cases/failover/failback-misses-cells`).
- **Showed:** 1 of 3 records returned, in a pool of eight.
- **Cause:** a cell returns records only to an attached session, which attached only where its plan said.
- **Fix:** cells report the controllers that they owe records to, and surveyors add those cells to their plans, with no capacity.
- **Cost:** an attachment in each such cell, until a minute after its last use.
- **Test:** `TestAMemberAttachesWhereverItIsOwedRecords` in `internal/core/standby`.
