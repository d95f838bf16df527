# `MOVES=1` of `checked-rounds` moved nothing

- **Found by** an independent model-run test.
- **Showed:** the case passed `--wait` to `admin move-home`, which has only `--timeout`, and ignored the exit code. So its earlier runs with `MOVES=1` say nothing about moves.
- **Fix:** it passes `--timeout` and prints each outcome. It gives no verdict if the command exits 2, or if the home never moved. Without `MOVES`, as in CI, it does what it did.
- **Cost:** none.
