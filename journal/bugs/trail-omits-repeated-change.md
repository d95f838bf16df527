# The audit trail omitted a repeated change

- **Found by** an independent model-run test (`cases/feeds/trail-omits-repeated-change`).
- **Showed:** a tool removed a quota five times over one connection, while another node set it again. Four removals had no line.
- **Cause:** a node dropped any call that equalled its last one, to spare the lines of commands that repeat themselves.
- **Fix:** every call has its lines, but for the later pages of one home's restore.
- **Cost:** a command that repeats its call until the change is done has lines for each repeat.
- **Test:** `TestEachChangeHasALineBeforeItTakesEffect`. `TestTenantsShareACluster` now expects two lines for a call, and lets two commands repeat theirs.
