# Released records stayed a bundle if someone waited for them

- **Found by** an independent model-run test (`cases/moves/released-record-keeps-bundle`).
- **Showed:** two records of a bundle were released one by one, each to a waiter that asked for no label. They kept the label and the pool, and the waiter's handoff of one took the other from it. Acquired just after the releases, they had neither.
- **Breaks:** `Release` takes one record out of its bundle.
- **Cause:** `release` in `core/lease/release.go` clears the label only if the queue is empty, and `vacate` the pool likewise. [A delete](deleted-record-keeps-bundle.md) once did the same.
- **Fix:** the label is cleared before the record goes to its waiter. It needs format 7. A waiter with no pool leaves the record in its pool, as it does after a failover.
- **Cost:** none.
- **Test:** `TestARecordThatIsReleasedToAWaiterLeavesItsBundle`.
