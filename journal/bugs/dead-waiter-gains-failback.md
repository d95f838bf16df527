# A record failed back to a waiter that never had it

- **Found by** an independent model-run test (`cases/moves/dead-waiter-gains-failback`).
- **Showed:** a machine died with an owner without `Failback` and a waiter with it. The waiter started again and asked for nothing. The record was recalled from its healthy heir, and granted to it.
- **Breaks:** a record's failback changes only once the grant has been delivered.
- **Cause:** that of [the dead waiter's label](dead-waiter-labels-records.md): the record had no origin to lose.
- **Fix:** that of [the label](dead-waiter-labels-records.md).
- **Cost:** as there.
- **Test:** `TestADeadWaiterAddsNoLabelAndNoFailback`.
