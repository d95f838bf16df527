# A refused delete ended the rest of a recalled bundle

- **Found by** an independent model-run test (`cases/history/refused-delete-ends-recalled-mates`).
- **Showed:** a `Work` of a recalled bundle made a conditional delete, which was refused. Its last batch was then fenced, and the next owner got the older values.
- **Cause:** the Go library waited only for work on leases that had not ended. A delete or handoff ends its lease until the cell refuses it, so the mates were released
  under that `Work`. The same happened after a delete that succeeded.
- **Fix:** a recalled lease keeps its bundle until its `Work` has returned and its event has been handled, whatever has become of the lease.
- **Cost:** none.
- **Test:** `TestARecalledBundleIsKeptForWorkThatHasDeletedItsRecordOrTriedTo` in `client`. Python has no `Work`.
