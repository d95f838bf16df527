# A record came back to the Python session that had released it

- **Found by** an independent model-run test: `cases/clients/python-release-comes-back`.
- **Showed:** after a request had given up, `release` succeeded and the cell granted the record to the same session. Others got `HELD` until that had given it back.
- **Cause:** Python never sent `no_return`.
- **Fix:** it does, with every release to the pool.
- **Cost:** none.
- **Test:** `test_a_released_record_does_not_return_after_a_request_that_gave_up`.
