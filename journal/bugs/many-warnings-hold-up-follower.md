# Thousands of warnings held up a follower's start

- **Found by** an independent model-run test.
- **Showed:** on two crowded cores `backups/closed-homes-starve-follower` failed twice, with pauses of 17.6 and 20.6 s before the follower's first status.
- **Cause:** the command joined 12,802 warnings by copying all the earlier ones each time. That loop alone took 12.9 s there.
- **Fix:** it appends to one buffer.
- **Cost:** none.
- **Test:** that case. It was not run again on crowded cores.
