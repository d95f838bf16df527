# `hold` keeps its record while its Python program's node is cut off

- **Found by** an independent model-run test of [the fix for a dead node](hold-leaves-python-writes-behind.md).
- **Status:** open.
- **Shows:** no write passes, and a queued controller has no grant after 60 s. If the node is frozen instead, a TTL of 10 s fails over in 15.0 to 15.1 s.
- **Cause,** by reading: `hold` moves to a neighbour and the program does not. The cut-off node answers `hold`'s check itself, and Python counts its refusals as answers.
- **Tests:** `cases/runtimes/hold-leaves-python-at-cut-node` and `cases/runtimes/frozen-node-keeps-python-owner-late`, expected to fail.
