# Records failed back to a drained controller, and to a drained site

- **Found by** an independent model-run test (`cases/moves/drained-controller-fails-back`), which also saw it once in seven runs after `admin drain SITE`.
- **Showed:** a minute after a drain, with no fault, the records were back with the drained controller. At a drained site they left again at once.
- **Cause:** a drain was a flag of an attachment. The node detached the idle session, the surveyor saw that it was owed records, and it attached afresh. The steward drained a site's new attachments only every 2 s, and a failback needs 1.5 s.
- **Fix:** [drains by name are saved](drain-forgotten.md), and now so are the sites that are off duty. An attachment drains from its first entry. The steward only compares the cell's list with the maps. A site that has left the fleet stays on the list, so its controllers get nothing back either.
- **Cost:** an entry in every cell for each drained site, and a list of the latest 4,096. Leaders no longer list their controllers every 2 s while a site is drained.
- **Test:** `TestASiteStaysOffDutyForLaterAttachments` in `internal/core/lease`, and the case.
