# A member that had stalled refused its own clients' searches

- **Found by** reading the code, after a drill on 500 machines had four searches refused with no fault.
- **Cause:** a search that has waited for a second is refused if more than 40 others wait too. Other nodes' pulls were counted among those.
- **Fix:** only clients' searches count.
- **Test:** `TestAStalledMemberServesItsOwnFewQueriesBehindOthersPulls`.
