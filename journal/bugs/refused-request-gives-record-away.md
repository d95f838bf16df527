# A refused request gave the record to a waiter

- **Found by** an independent model-run test: `cases/clients/refused-request-gives-record-away`.
- **Showed:** a request gave up with `ErrRefused` while the owner finished its work. The record went to a waiter of another pool, which could not have recalled it.
- **Cause:** the queue came before the record's return to its owner.
- **Fix:** what only a request has recalled returns to its owner once nobody requests it, whoever else waits.
- **Cost:** it needs the log format of 0.5.0.
- **Test:** `TestARequestThatGivesUpLetsNoWaiterIn`.
