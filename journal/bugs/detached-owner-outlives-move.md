# A home leaves behind the belief of an owner that has detached

- **Found by** an independent model-run review, by reading; the simulator then showed it.
- **Shows:** an owner with a TTL of 10 s hears that its home is frozen, and its node detaches it from the old cell as idle. The node then dies. The new cell ended it at once, and it believed beside the heir.
- **Cause:** a home took along 0.3 s for any session that was not attached.
- **Fix:** the register keeps the end of belief for attachments that have ended, and a home takes that along. After a restart it assumes the longest for the claims in frozen homes, until another voter knows better.
- **Cost:** an owner whose close reaches only the old cell is waited for until its permit ends.
- **Tests:** `TestAHomeTakesAlongTheBeliefOfAnOwnerThatHasDetached`.
