# One wide report exhausted a node

**Found by** an independent model-run test (`cases/clients/report-kills-node`).

**Showed:** a compact report with 1.8 million names took a node of 256 MB to 646 MiB before it was refused.

**Cause:** every name was interned before any limit, or the caller, was checked.

**Fix:** the role is checked first, under [the one rule](idle-streams-kill-node.md). An agent's call is denied unread if it has more than a few hosts, and the parser stops at a row's 33rd field.

**Cost:** such a table is called malformed, without the name of its host.

**Test:** `TestDecodingStopsAtWhatNoReportCouldHold`.
