# A drained waiter was served first

- **Found by** an independent model-run test (`cases/upkeep/drained-waiter-goes-first`).
- **Showed:** when an owner outside a drained region stopped, a `hold --wait` inside it was granted the record before a waiter in service. It was recalled, and exited 3.
- **Cause:** the queue was reordered only at a recall, and only if the owner was drained too.
- **Fix:** whoever takes the next owner from a queue asks one function, which puts drained waiters last. The queue itself is no longer reordered, so they have their places again after `--undo`. It needs format 7.
- **Cost:** one pass over the queue for each grant from it.
- **Test:** `TestADrainedWaiterLetsOthersGoFirstAndKeepsItsPlace`.
