# One stall has a backlog refused

- **Found by** the developers. An independent model-run test then showed it small (`cases/heirs/one-stall-refuses-backlog`): with slow disks after a leader's death, 203 writes were refused after 7 of their 14 s.
- **Seen:** in four runs of the reference drill, healthy owners had 2,391, 116, 78 and 212 failed writes, and the longest stalls were 42 to 80 s. Two runs of 0.5.0 had none.
- **Wrong guess:** that some writes hung for that long. A stall counts from a failed write to the record's next success, and the load writes a cold record only once a minute or so.
- **The trace of one run:** all 212 were at 17 sites that seem to share a cell, just after the region's return had filled the machine. Each site's first was refused after 3.4 to 4.0 s. Writes that were due a second later succeeded.
- **Cause:** `tooLate` in `core/stream/ramp.go` dropped a write behind a ramp that had less than three times the last answer's time left, or had waited for half its time. One slow answer was enough, whatever its cause.
- **Fix:** such a write gets three quarters of its time, as the manual says. It is dropped sooner only if the leader is short of processor time, and two answers in a row were slow, of which the second was asked for after the first had come.
- **Cost:** `overload/squeeze`, for which the old rule was made, passed three runs of three. It saved 98, 100 and 94% afterwards.
- **Not run:** the reference drill, which needs the whole machine.
- **Test:** `TestOnlyALeaderThatStaysStarvedHasWritesRefusedWithTimeLeft`, and the case.
