# A rehearsed restore cannot resume beside a follower

Found by an independent model-run test, `cases/backups/rehearsal-beside-follower-cannot-resume`. It is open.

**Shows.** The first cluster serves on, and its follower runs. A restore into a second is interrupted after one home is whole. The repeated command exits 4: "home r0-s0 has 1 record, and a restore overwrites none".

**Cause.** Each saved write changes its home's edition, so `surveyVacant` takes the restored home for one with records of its own. Restoring from a copy of both files would avoid that.
