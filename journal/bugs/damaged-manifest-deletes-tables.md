# A damaged manifest deleted intact tables

- **Found by** an independent model-run test (`cases/assumptions/damaged-manifest-deletes-tables`).
- **Showed:** one bit of a replica's MANIFEST changed. The copy that was set aside lacked all of its tables.
- **Cause:** Pebble takes a bad record for the manifest's end, and on opening deletes the tables that it does not know. Only the log, read afterwards, showed the damage.
- **Fix:** a state with tables is opened read-only first, and checked against the log.
- **Cost:** the manifest is read twice at a start.
- **Test:** `TestDamagedStateIsNeverMistaken` now demands that every table outlives the finding.
