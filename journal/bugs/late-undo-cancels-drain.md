# A late undoing cancelled a drain by name

Found by an independent model-run test, `cases/fleet/late-undo-cancels-drain`.

**Showed.** A controller that was drained within 2 s of `admin drain --undo` inherited a record.

**Cause.** The leader undid its drain of the site a pass later, and with it every other drain there.

**Fix.** It [undoes only its own](undone-drain-blocks-failover.md).

**Cost.** None beyond that fix.

**Test.** `TestASiteBackOnDutyEndsOnlyItsOwnDrains`.
