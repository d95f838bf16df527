# A handoff by name went to a namesake at any site

- **Found by** the developers, by reading.
- **Showed:** with a controller `upf` at several sites, `Handoff("upf")` gave the record to whichever had last attached to its cell. The manual says that it means the one at this site or the record's.
  Likewise `upf@bos` could mean another site's controller that had had to open at `bos`.
- **Cause:** the cell chose among namesakes by age alone.
- **Fix:** it prefers the owner's site, then the home's, and only then the newest. A node's first try accepts only those two sites, so that their controller is invited before another is taken *(format 7)*.
- **Cost:** a handoff by bare name to a third site takes a second commit and an invitation, which is 1.2 s or more if the home's site is down. `name@site` costs what it did.
- **Test:** `TestAHandoffGoesToTheNamesakeAtTheSiteThatItImplies`.
