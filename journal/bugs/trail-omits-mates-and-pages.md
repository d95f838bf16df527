# The audit trail omitted a bundle's mates, and a restore's failed pages

- **Found by** the developers, by reading.
- **Showed:** an operator who requested one record got its whole bundle, with a line for the one. A restore whose second page failed had only `outcome=ok`.
- **Cause:** a grant under a request's ID counted as named by that request, and a restore's first page stood for all the rest.
- **Fix:** each pushed record of a bundle has a line, and so has one that comes recalled. A page that fails has a line, and the next counts as a first again.
- **Cost:** more lines, under an operator's certificate only.
- **Tests:** `TestTheTrailNamesEachRecordThatComesToAnOperatorUnnamed` and `TestARestoresPageThatFailsHasALineAndSoHasTheNext`.
