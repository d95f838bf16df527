# A node's death made a stalled Go session look well

- **Found by** an independent model-run test (`cases/failover/leaders-death-excuses-cut-owner`).
- **Showed:** owners behind a path that drops large packets kept their records for up to 24 s, if the cell's leader was killed meanwhile.
- **Cause:** not the election, as we first thought. A trace showed that the stalled sessions had moved to the leader's node. Their probes ended with its connection before their time ran out, and that counted as an answer.
  The next renewals were proven, and the owner had all its time again. The Python library already tells the two apart.
- **Fix:** only the node's answer ends a stall. A probe whose connection breaks shows nothing. The case then took 13.2 to 13.8 s.
- **Cost:** none known.
- **Tests:** `TestAStallOutlastsTheNodeThatWasBeingProbed` in `client`, and the case.
