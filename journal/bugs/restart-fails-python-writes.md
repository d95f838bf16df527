# An orderly restart failed a Python lease's writes

- **Found by** an independent model-run test (`cases/upkeep/restart-fails-python-writes`).
- **Showed:** the manual's example ended with `Refused` when its node was down for 0.5 s, and its record moved.
- **Cause:** `Lease.put` sent a write again only after a closed connection, and not after a refused one.
- **Fix:** it tries again for as long as the lease lasts and the call has time.
- **Cost:** a write to a dead node fails when the lease falls into doubt, and not at once.
- **Test:** `test_a_leases_write_waits_for_its_node_to_restart`.
