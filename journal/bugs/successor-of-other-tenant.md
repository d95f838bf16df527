# A drain chose another tenant's controller

**Found by** an independent model-run test (`cases/clients/successor-of-other-tenant`).

**Showed:** `DrainTo("next")` ended unknown after 14 s when another identity had a newer controller of that name on the node.

**Cause:** the node took the newest session of the name, whatever it might hold. It also counted other tenants' heirs in a pool of the same name.

**Fix:** sessions whose prefixes do not meet the leaver's are passed over, and its own identity is preferred.

**Cost:** none.

**Test:** `TestADrainPassesOverAnotherTenantsControllerOfTheName`.
