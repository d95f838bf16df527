# A Python watch started at its first read

- **Found by** an independent model-run test (`cases/clients/python-watch-starts-late`).
- **Showed:** a mirror missed a put that came after `watch` had returned.
- **Cause:** `watch` was a generator.
- **Fix:** it reads the first response before it returns.
- **Cost:** a bad prefix raises from `watch` itself.
- **Test:** `test_a_watch_starts_before_it_is_read` in `python/test_whole.py`.
