# A flood of releases starved other identities

**Found by** an independent model-run test (`cases/clients/releases-starve-writes`).

**Showed:** while one controller repeated a release as fast as it could, another identity's puts through that node took 12 to 14 s.

**Cause:** releases, and first writes, went before all else, with no turns among identities.

**Fix:** urgent work goes in rounds, of which an identity has 256 KiB in each class. Between rounds the others' ordinary work has a turn. Demoting the excess to ordinary work was rejected: a failover's first writes would wait for credit.

**Cost:** in a mass failover, one identity's first writes share the cell with another's ordinary ones.

**Test:** `TestAFloodOfUrgentWorkStarvesNoOtherIdentity`.
