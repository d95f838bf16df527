# A move cost a Python session its leases in other homes

- **Found by** an independent model-run test (`cases/clients/python-move-evicts-other-homes`).
- **Showed:** with 3,000 records in the moving home, 2,410 threads ran and renewals waited 2.4 s.
- **Cause:** a thread and a connection for each release, started under the session's lock.
- **Fix:** a queue for each home, with at most eight threads.
- **Cost:** many records without a bundle take longer to give back.
- **Test:** `test_many_leases_take_few_threads` in `python/test_moves.py`.
