# `leader.Run` ignored the fleet's TTL

- **Found by** an independent model-run test (`cases/upkeep/leader-ignores-fleet-ttl`).
- **Showed:** in a fleet with a TTL of 8 s, a leader was replaced 2 s into a pause.
- **Cause:** it added its stop time to the default of 1.7 s. The commands also gave their close only that long.
- **Fix:** it first opens a session that names no TTL, to learn the fleet's. The commands use their session's.
- **Cost:** two more calls when `Run` starts.
- **Test:** `TestALeaderHasTheFleetsTTL`.
