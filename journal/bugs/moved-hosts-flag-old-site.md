# Hosts that moved far flagged their old site for good

- **Found by** the developers.
- **Showed:** hosts that went to another shard or region without retiring flagged the site that they had left, until `--forget-silent`.
- **Cause:** only the members of its own shard told a site where its hosts were.
- **Fix:** a site that has missed hosts for 15 s asks a member of every other shard, and again at waits that double from 10 s to 5 minutes.
- **Cost:** that message, and perhaps a connection, for each shard. A node that is short of CPU does not ask.
- **Test:** `TestHostsThatMoveToAnotherRegionWithoutAWordStopFlaggingTheirSite`.

Hosts that die together, as a rack without power does, still flag their site until an operator speaks. They [look like a partition](lone-cut-host-vanishes.md), whose flag must last.
