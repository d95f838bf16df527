# The audit blamed the system for a host that had retired

- **Found by** the developers: `make audit-outsiders` had 366 violations of `search-silence`, all of one host.
- **Cause:** the checker's, not the system's. It took a host for retired only from its last call of the whole run. That host had retired, and the runner retired it again three minutes later.
- **Fix:** the last call before the search decides. The same history then passes. A host that retires only after the search is still owed.
- **Cost:** none.
- **Test:** two stories in `audit/verdict`, one of which failed before.
