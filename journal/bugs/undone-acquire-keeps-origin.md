# A failed acquire came back by failback, if another had failed after it

- **Found by** the simulator, on seed 11, as soon as it had the rule "a failed acquire brings no lease". That run did no harm, but its record was owed to an acquire that had been undone.
- **Showed,** in a test made from that: A's acquire is granted unheard, and A's attachment expires. B's is granted and cancelled. A's cancel then changed nothing, and the record failed back to A for good.
  Or, if A's acquire had not failed, a repeat of B's cancel took A's failback away.
- **Cause:** B's cancel put back A's origin and A's acquire. It then ended B's lease, and the end of a lease notes its acquire as the one that the origin is owed to.
- **Fix:** an undone lease has no acquire any more (`Format060`).
- **Test:** `TestACancelIsUndoneBehindALaterOne` in `internal/core/lease`.
