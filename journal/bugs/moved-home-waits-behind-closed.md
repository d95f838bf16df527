# A home that has moved waits behind closed ones in a feed

**Open.** No fix has been tried.

- **Found by** an independent model-run test.
- **Shows:** beside 12,802 closed homes, `admin move-home` moves the open one. A follower then saves none of its writes for as long as it was watched, up to 60 s, in 3 runs of 3. With 194 closed homes it pauses for 0.8 s.
- **Cause,** by reading: the home is queued under its old cell, which answers for it as for [a closed one](closed-homes-starve-follower.md). Only a turn finds its new cell.
- **Test:** `TestAHomeThatItsCellDisownsStillWaitsBehindClosedOnes` passes while such homes are not looked up.
