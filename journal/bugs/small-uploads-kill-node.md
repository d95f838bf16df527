# Thousands of small uploads exhausted a node

**Found by** an independent model-run test (`cases/clients/small-uploads-kill-node`).

**Showed:** 6,000 unfinished HTTP/2 uploads of 60 kB took a node of 256 MB to 588 MiB.

**Cause:** each request had 64 KiB outside the limit, and the requests themselves cost nothing.

**Fix:** HTTP calls and their bodies are charged under [the one rule](idle-streams-kill-node.md), with no allowance for bodies.

**Cost:** see there.

**Test:** `TestStalledUploadsYieldToAnotherIdentity`.
