# Large headers exhausted a node

**Found by** an independent model-run test (`cases/clients/headers-kill-node`).

**Showed:** 40 streams with 15 MB of metadata each took a node of 256 MB to 615 MiB.

**Cause:** neither port had a limit on headers that fitted the budget, and a call keeps its own for as long as it lasts.

**Fix:** 16 KiB on both ports, charged to the call under [the one rule](idle-streams-kill-node.md).

**Cost:** larger headers are refused.

**Test:** `TestRoleAndHeadersAreCheckedBeforeAHandlerRuns`.
