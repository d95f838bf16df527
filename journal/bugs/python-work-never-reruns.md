# Python work that was cancelled never ran again

- **Found by** an independent model-run test (`cases/runtimes/python-work-never-reruns`).
- **Showed:** after `CancelledError` or `SystemExit`, the record stayed owned and unserved.
- **Cause:** only an `Exception` counted as a failure of the work.
- **Fix:** anything that it throws does, in both languages.
- **Cost:** `sys.exit` in work no longer ends it for good. Return instead.
- **Test:** the scenario "work throws".
