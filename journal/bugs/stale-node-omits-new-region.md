# A node with old maps left a new region out of its answers

- **Found by** an independent model-run test (`cases/search/stale-node-omits-new-region`).
- **Showed:** 10 of 20 hosts in 164 of 164 unflagged answers.
- **Cause:** the scope came from the node's own maps, and a region that is not asked sends no sign.
- **Fix:** every message has a hash of the sender's regions and sites. An answer is flagged if a node that gave part of it disagrees or, when no other node was asked, if any has in the last 3 s. No quorum is read. Nodes that are all equally stale still agree.
- **Cost:** answers are flagged while a change of sites spreads, and while they pass through a node that lacks it. A hash does not say which side is behind.
- **Test:** the case, and `TestANodeThatLacksARegionFlagsItsAnswers`.
