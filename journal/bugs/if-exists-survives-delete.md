# A wait for an existing record outlived its delete

- **Found by** an independent model-run test (`cases/moves/if-exists-survives-delete`).
- **Showed:** the waiter was granted the blank record that another waiter had been given.
- **Cause:** the notice did not say why the wait had ended, so the libraries asked again.
- **Fix:** it names the acquire and says that the record was deleted.
- **Cost:** none. Libraries of 0.4.0 still ask again.
- **Test:** `TestADeleteNamesTheWaitThatItEnds` in `internal/core/lease`; `TestADeleteEndsTheWaitForAnExistingRecord` in `client`; `test_a_waiter_for_an_existing_record_gets_no_new_one` in `python/test_whole.py`.
