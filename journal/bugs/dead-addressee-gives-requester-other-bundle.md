# A dead addressee's requester also gets another pool's bundle

- **Found by** an independent model-run test.
- **Shows:** a controller dies while its bundle is requested, and is then handed another pool's bundle with the same label. The requester gets both, and both pass into its pool, in 3 runs of 3. It is older than [the fix beside it](dead-addressee-mixes-bundles.md).
- **Cause,** by reading: `settle` gives up a session's records by their label alone, so two pools' records pass on as one lot.
- **Fix:** the records of [a rejected grant](../provisional-grants.md) pass on by themselves, as their giver's lot, from format 8.
- **Tests:** `TestAHandoffToADeadControllerLeavesNoTrace`, and the case `history/dead-addressee-gives-requester-other-bundle`.
