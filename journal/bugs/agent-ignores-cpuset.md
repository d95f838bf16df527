# The agent called a full host idle under a cpuset

- **Found by** an independent model-run test (`cases/search/agent-ignores-cpuset`).
- **Showed:** with one allowed processor, which was full, it reported 13 to 38% busy.
- **Cause:** `cores` followed the process's affinity, but `cpu` was the mean of the whole machine.
- **Fix:** both come from the processors that the process may use.
- **Cost:** none.
- **Test:** the case, which fails without the fix, and `TestOnlyTheAllowedProcessorsCount` in `internal/cli/agent`.
