# A Go owner that wrote on in doubt never left it

- **Found by** an independent model-run test (`cases/failover/writes-in-doubt-evict`). It came from [an earlier fix](late-save-restarts-lossy-owner.md).
- **Showed:** after an outage, 12 of 12 owners with TTLs of over 5 s were evicted within 10 s, while they saved write after write.
- **Cause:** a write that was dealt with in doubt had the next one called slow. That kept the lease in doubt, so the next was too late as well, however quick.
- **Fix:** a write that is dealt with within 3 s of its call is in time, also in doubt.
- **Cost:** none known. An owner whose writes each take longer still stays in doubt while it makes them without a pause.
- **Tests:** the case, and `TestPromptWritesInDoubtAreNotCalledSlow`.
