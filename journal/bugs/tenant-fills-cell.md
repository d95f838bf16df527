# One identity took all of a cell's places

**Found by** an independent model-run test (`cases/clients/tenant-fills-cell`).

**Showed:** with 8,192 sessions of one identity attached, every acquire of another was refused.

**Cause:** the cell's limit had no shares.

**Fix:** an identity may have twice as many places as it leaves free. The cell now has 12,288, so that a lone identity keeps its 8,192.

**Cost:** a cell with several such identities times half as many sessions again. Entries of earlier releases replay as they did.

**Test:** `TestEveryIdentityFindsAPlaceInACell`.
