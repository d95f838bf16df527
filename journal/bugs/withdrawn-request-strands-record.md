# A withdrawn request left a record with an owner that did not know

**Found by** an independent model-run test, as a lead.

**Showed:** a Go owner with neither `Work` nor `Notify` released its recalled lease after the `Request` had given up. The cell granted it the record again, and its session kept that from everybody.

**Cause:** a record returns to its owner if all requests are withdrawn, and only those two callbacks tell of a grant that was not asked for. Python gives such grants back.

**Fix:** such a session releases with `no_return`, and the record passes to its queue or pool. The library cannot tell the return from a handoff, so it could not refuse it instead.

**Test:** `TestAWithdrawnRequestReturnsARecordOnlyToAnOwnerThatWouldHearOfIt`.
