# The agent ignored a used-up quota of its parent group

- **Found by** an independent model-run test (`cases/assumptions/agent-ignores-parent-quota`).
- **Showed:** with its siblings using all of the parent's quota, it reported `cpu=0`.
- **Cause:** it metered only the smallest quota, although every ancestor's throttles.
- **Fix:** it meters each, and takes the least idle time.
- **Cost:** none.
- **Test:** the case, which fails without the fix, and `TestAnIdleGroupIsBusyIfItsParentsQuotaIsUsedUp` in `internal/cli/agent`.
