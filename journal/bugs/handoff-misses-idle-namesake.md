# A handoff misses a live namesake that has nothing in the cell

- **Found by** an independent model-run test of [the fix for attached namesakes](handoff-misses-live-namesake.md).
- **Status:** open.
- **Shows:** the near namesake has just died. The handoff succeeds, and the record ends with no owner, though another of that name runs at a third site.
- **Cause,** by reading: the cell decides again only among its attached sessions, and nobody is invited at the expiry.
- **Test:** `cases/moves/handoff-misses-idle-namesake`, expected to fail.
