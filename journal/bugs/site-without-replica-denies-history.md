# A site without a replica denied changes that it had

- **Found by** a model-made reading of the code. Go tests showed both ways at one site. No run of real processes has shown a false `COMPACTED`, which needs every keeper to say no.
- **Cause:** a site that had no replica of the cell said at once that it lacked the change. But a replica that was being removed may have saved it just after the site's look at its disk. And a stopping node has no replicas, though their logs hold changes.
- **Fix:** the disk is always looked at again, and a stopping node says that it is busy.
- **Cost:** a second look at an index in memory.
- **Tests:** `TestAChangeIsFoundThoughItsReplicaLeavesDuringTheSearch`, `TestAStoppingNodeDoesNotSayThatItLacksAChange`.
