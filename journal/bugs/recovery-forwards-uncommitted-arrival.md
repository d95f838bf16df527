# A third cell's recovery sent a home's requests to a cell that it never reached

- **Found by** an independent model-run test (`cases/restore/recovery-forwards-uncommitted-arrival`).
- **Showed:** a home's page was only in the log of its target's leader when another cell was recovered. The move was then called off, and requests for the home were refused with "has not been created yet".
- **Cause:** a retirement records in the root's map the homes that are elsewhere than the maps say. It took a survivor's unproven arrival for such a place if the old cell answered.
  The old cell thaws under the same epoch, so nothing outranked that entry.
- **Fix:** in place of an unproven arrival, the retirement records the copy that it came from. To record nothing would hide a home whose earlier move out of the retired cell no map has.
- **Cost:** none. If the move does finish, the old cell redirects.
- **Test:** `TestARecoveryForwardsNoUnprovenArrival` in `internal/control/backup`, and the case.

**Since 0.6.0** [one rule](../retiring-cells.md) replaces this fix and its tables of tests.
