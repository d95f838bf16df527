# Replacing its certificate evicted a Python owner

- **Found by** an independent model-run test (`cases/clients/python-rotation-evicts`).
- **Showed:** 12 s passed between the copies of `tls.crt` and `tls.key`. Every write was refused, and after 7 s the lease was lost.
- **Cause:** no connection could be made while the two files did not match. Python makes one for any call after a second's rest, so the session counted as stalled.
  Go had the same mistake, but met it only if it had to connect in that time, as after a restart of its node.
- **Fix:** both libraries keep the old pair until the new one is whole, as a node does. Revocations and removed authorities still count at once.
- **Cost:** a pair that stays broken goes unnoticed until the program restarts or the old certificate ends.
- **A gap in it,** noted by the developers: while the pair was broken, Python trusted no authority that `ca.crt` had gained, and made no connection if that had lost one.
  It now keeps the old pair in memory, and passes it to a new context through pipes (`test_the_old_pair_serves_while_authorities_come_and_go`, which failed before). That needs `/dev/fd`.
- **Tests:** `test_the_old_pair_serves_until_the_new_one_is_whole` in `python/test_identity.py`, and `TestAClientKeepsItsOldPairUntilTheNewOneIsWhole` in `internal/net/pki`.
