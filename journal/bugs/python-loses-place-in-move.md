# A Python waiter lost its place in a move

- **Found by** an independent model-run test (`cases/moves/python-loses-place-in-move`).
- **Showed:** a later waiter got the record.
- **Cause:** the library cancelled every request in a moving home.
- **Fix:** it waits for the move's end, which names the places that came along.
- **Cost:** none.
- **Test:** `test_a_waiter_keeps_its_place` in `python/test_moves.py`.
