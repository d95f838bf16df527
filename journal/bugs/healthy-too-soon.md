# Status said healthy too soon

- **Found by** an independent model-run test (`cases/fleet/healthy-too-soon`).
- **Showed:** `status --wait` exited 0 while a voter that had just been restarted on an empty disk had no replica, or a new region's homes refused.
- **Cause:** it went by the leader's last heartbeat from the voter, and passed over groups that were being created.
- **Fix:** it also asks each voter on the sites that it probes, which in a fleet of over 100 are a sample and the asked site. Groups and homes that do not exist yet degrade it.
- **Cost:** up to four more probes for each group.
- **Test:** `TestAVoterThatIsOnlyHeardDoesNotCount` in `internal/control/overview`.
