# Python used a key that others could read

- **Found by** an independent model-run test (`cases/runtimes/python-takes-open-key`).
- **Showed:** `kestrel.Identity` took a `tls.key` of mode 0644, which the command line refuses.
- **Cause:** it had no such check.
- **Fix:** it has Go's.
- **Cost:** programs with such a key must `chmod 600` it.
- **Test:** `test_a_key_that_others_can_read_is_refused`.
