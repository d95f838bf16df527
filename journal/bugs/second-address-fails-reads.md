# A second address made slow reads fail

- **Found by** an independent model-run test (`cases/moves/second-address-fails-reads`).
- **Showed:** with no fault, a read that needed over half of its deadline failed if the client listed two nodes.
- **Cause:** our [fix for hung nodes](reads-stay-at-hung-node.md) cancelled the first attempt at half time.
- **Fix:** the next node is asked beside the first, and the first answer counts.
- **Cost:** such a read is served twice.
- **Test:** `TestASlowReadKeepsItsWholeTimeAndMovesNoSession` in `client`.
