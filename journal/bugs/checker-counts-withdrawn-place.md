# The checker of queues counted a withdrawn place

**Showed:** `wide/checked-failovers` once reported a queue out of order. Three reads, 2.6 s after a power cut of 19 s had ended, listed one waiter just before the last, which was served first.

**Wrong guesses:** that [a place for each call](../facts-in-the-cell.md) had caused it, or that a session had expired and queued again.

**Cause:** the checker's.

1. An acquire is saved just before the cut, and its answer is lost.
2. The caller knows of no place, so the call ends unknown after 14 s. The library must cancel it, and cannot until the cell is back.
3. The program calls again. That call asks only once the cancel is answered, and goes to the back.
4. A read before the cancel lists the old place. The checker took that for the second call's. It excused a lost answer only within the call that was served.

**How we know:** the failed run's record was not kept, and the breach did not come again in 14 power cuts, so this is an inference.
That run had two acquires with no answer, and two calls that ended unknown. In the later cuts 15 calls ended unknown, and reads listed the withdrawn places of 7, for up to 0.84 s.
Nobody queued behind one in that time, which is all that a breach needs more. With the owner put behind them in the records, the old checker finds 52 breaches and the new one none.

**Fix:** a guest's place is skipped only if its call lost its answer to the fault and ended unknown, and the read began before the guest's next request left.
That skips 76 of 23,466 places with the usual faults, and 2% with power cuts alone. With every listed queue reversed, the checker finds 19,831 breaches, where it found 19,907.
