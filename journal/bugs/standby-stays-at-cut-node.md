# A standby stayed at a node that was cut off

- **Found by** an independent model-run test (`cases/failover/standby-stays-at-cut-node`).
- **Showed:** no heir for 45 s, although the standby's second address served.
- **Cause:** the Go client ignored missing confirmations while it held and awaited nothing.
- **Fix:** a session with a capacity misses them like an owner, and so calls a neighbour and moves. The case takes 1.8 s.
- **Cost:** late standbys become guests too, within the same limits as owners.
- **Test:** `TestAStandbyLeavesANodeThatConfirmsNothing` in `client`.
