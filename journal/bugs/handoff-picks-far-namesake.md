# A handoff by name went to a namesake at any site

- **Found by** the developers, by reading.
- **Showed:** with a controller `upf` at several sites, `Handoff("upf")` gave the record to whichever had last attached to its cell. The manual says that it means the one at this site or the record's.
  Likewise `upf@bos` could mean another site's controller that had had to open at `bos`.
- **Cause:** the cell chose among namesakes by age alone.
- **Fix:** it prefers the newest at the owner's site or the home's, and takes a drained one last. A node's first try accepts only those two sites, so that their controller is invited before another is taken *(format 7)*.
- **A regression** of the first fix, which an independent model-run test found (`cases/moves/handoff-prefers-gone-namesake`): the owner's site came before the home's, so a controller that had moved lost the record to its drained or dead old session.
- **Another:** [a near one that had just died came before a live one at a third site](handoff-misses-live-namesake.md).
- **Cost:** a handoff by bare name to a third site takes a second commit and an invitation, which is 1.2 s or more if the home's site is down. `name@site` costs what it did.
- **Test:** `TestAHandoffGoesToTheNamesakeAtTheSiteThatItImplies`.
