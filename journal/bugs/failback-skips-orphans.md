# Records without an owner did not fail back

- **Found by** an independent model-run test (`cases/failover/failback-skips-orphans`).
- **Showed:** a restarted controller with a capacity of 10 got 10 of its 50 records, and 40 had no owner.
- **Cause:** only a held record counted as displaced.
- **Fix:** orphans count too, and the leader grants them to a steady session of their origin, outside its capacity. Entries of earlier releases replay as before.
- **Cost:** one more index entry for each orphan that has an origin.
- **Test:** `TestOrphansFailBackOutsideTheCapacity` in `internal/core/lease`.
