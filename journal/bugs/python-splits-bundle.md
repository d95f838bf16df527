# Python gave up a moving bundle in pieces

- **Found by** an independent model-run test (`cases/moves/python-splits-bundle`).
- **Showed:** each of 6 bundles was inherited in 8 to 13 pieces.
- **Cause:** it released each lease by itself.
- **Fix:** one release for each bundle.
- **Cost:** none.
- **Test:** `test_a_bundle_is_given_up_in_one_step` in `python/test_moves.py`.
