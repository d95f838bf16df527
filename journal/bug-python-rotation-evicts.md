# Replacing its certificate evicted a Python owner

- **Found by** an independent model-run test (`cases/clients/python-rotation-evicts`).
- **Showed:** 12 s passed between the copies of `tls.crt` and `tls.key`. Every write was refused, and after 7 s the lease was lost.
- **Cause:** no connection could be made while the two files did not match. Python makes one for any call after a second's rest, so the session counted as stalled.
  Go had the same mistake, but met it only if it had to connect in that time, as after a restart of its node.
- **Fix:** both libraries keep the old pair until the new one is whole, as a node does. Revocations and removed authorities still count at once.
- **Cost:** a pair that stays broken goes unnoticed until the program restarts or the old certificate ends.
- **Left:** Python cannot change the authorities of a context, so it makes no connection while the pair is broken *and* `ca.crt` has lost one.
- **Tests:** `test_the_old_pair_serves_until_the_new_one_is_whole` in `python/test_identity.py`, and `TestAClientKeepsItsOldPairUntilTheNewOneIsWhole` in `internal/net/pki`.
