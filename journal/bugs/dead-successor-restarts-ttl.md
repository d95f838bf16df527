# A successor that had died with the owner got a whole new TTL

- **Found by** an independent model-run test.
- **Showed:** a site died during an upgrade, and the standby had the record after 18.8 s.
- **Cause:** a session's first record started its TTL again, however long it had been silent.
- **Fix:** that new start ends no later than 10 s after the session was last heard.
- **Cost:** none.
- **Test:** `TestAFirstRecordTakesNoSilencePastTheLongestTTL` in `internal/core/liveness`.
