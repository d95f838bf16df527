# A dead waiter ended a record's failback

- **Found by** an independent model-run test (`cases/heirs/dead-waiter-ends-failback`).
- **Showed:** a site died with an owner that had `Failback` and a waiter without a pool. A standby inherited, and still had the record 30 s after the owner's return.
- **Cause:** the grant to the dead waiter cleared the record's origin, and its expiry did not put that back.
- **Fix:** that of [the stranded record](dead-waiter-strands-record.md), which has the same root.
- **Cost:** as there.
- **Test:** `TestAGrantThatWasNeverHeardOfLeavesNoTrace` compares the origin too.
