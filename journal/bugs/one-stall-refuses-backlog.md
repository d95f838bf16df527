# One stall has a backlog refused

**Open.**

- **Seen:** in four runs of the reference drill, healthy owners had 2,391, 116, 78 and 212 failed writes, and the longest stalls were 42 to 80 s. Two runs of 0.5.0 had none.
- **Wrong guess:** that some writes hung for that long. A stall counts from a failed write to the record's next success, and the load writes a cold record only once a minute or so.
- **The trace of one run:** all 212 were at 17 sites that seem to share a cell, just after the region's return had filled the machine. Each site's first was refused after 3.4 to 4.0 s. Writes that were due a second later succeeded.
- **Likely cause, by reading:** `tooLate` in `core/stream/ramp.go` drops a waiting write that has less than three times the last answer's time left. One answer of 3.5 s makes that 10.5 s, which is all that such a write has. No test confirms this yet.
- **Not fixed:** the same rule lets a squeezed fleet recover, so a change needs that case's runs. Going by the quicker of the last two answers may serve both.
