# Python kept a released record after it had run out of descriptors

- **Found by** an independent model-run test: `cases/clients/python-out-of-files-keeps-record`.
- **Showed:** `release` raised a bare `OSError`, the thread that repeats it died of the next, and the live session held the record for good.
- **Cause:** the check of an idle connection opens a selector, outside the code that turns system errors into the package's own.
- **Fix:** a connection that cannot be checked is closed like one that has hung up. A failure to make the next is a refusal, which is repeated.
- **Cost:** none.
- **Test:** `test_a_release_goes_on_though_the_process_is_out_of_descriptors`.
