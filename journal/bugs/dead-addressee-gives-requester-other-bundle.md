# A dead addressee's requester also gets another pool's bundle

**Open.** No fix has been tried.

- **Found by** an independent model-run test.
- **Shows:** a controller dies while its bundle is requested, and is then handed another pool's bundle with the same label. The requester gets both, and both pass into its pool, in 3 runs of 3. It is older than [the fix beside it](dead-addressee-mixes-bundles.md).
- **Cause,** by reading: `settle` gives up a session's records by their label alone, so two pools' records pass on as one lot.
- **Test:** the case `history/dead-addressee-gives-requester-other-bundle`, which is expected to fail.
