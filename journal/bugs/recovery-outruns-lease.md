# A recovery outran a lease

Found by an independent model-run test, `cases/restore/recovery-outruns-lease`.

**Showed.** Three voters came back empty while an owner with a TTL of 10 s was cut off. The cell was recovered at once, and an heir had the record before the owner doubted.

**Cause.** Only silent voters were timed, and these answered. The first version of the [vigil](recover-cell-retires-healthy-cell.md) had the same gap.

**Fix.** Every recovery waits for the vigil, in which a leader or a majority that can renew leases is a sign of life.

**Cost.** 12 s more for a cell whose voters all answer.

**Test.** `TestRecoveryInMidMove` and the other recoveries fail on a plan that comes within the longest TTL.
