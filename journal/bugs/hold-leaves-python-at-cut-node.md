# `hold` keeps its record while its Python program's node is cut off

- **Found by** an independent model-run test of [the fix for a dead node](hold-leaves-python-writes-behind.md).
- **Showed:** no write passed, and a queued controller had no grant after 60 s.
- **Cause:** `hold` moves to a neighbour and the program does not. The cut-off node answered `hold`'s check itself, and Python counted its refusals as answers.
- **Fix:** once `hold` has left that node, it reads the record through both. If only its own node answers, the session counts as cut off. If neither does, the cell is at fault. Python no longer takes a bare refusal for an answer.
- **Steps:** the read alone gave 24.2 s, since the check from before the move had cleared the write that was still waiting. To check that again after the move gave 14.1 s, and to believe the first such verdict 11.1 s.
- **Cost:** two reads for each late write, while `hold` is away from its first node.
- **Still open:** a TTL of 10 s takes 16.7 s, and 15.2 s if the node is frozen (`runtimes/frozen-node-keeps-python-owner-late`). The cell keeps such a session for 10 s after the verdict.
- **Tests:** `TestAWriterThatStaysAtANodeThatIsCutOffShowsAStall`, and `cases/runtimes/hold-leaves-python-at-cut-node`.
