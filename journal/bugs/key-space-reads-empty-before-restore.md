# A key space read as empty before its restore

- **Found by** an independent model-run test (`cases/restore/key-space-reads-empty-before-restore`).
- **Showed:** in a cluster from `init --for-restore`, a list of a key space exited 0 with no records, and other calls were told that their keys were invalid.
- **Cause:** only the topology's homes are founded closed. The others were simply unknown, and nothing asked whether the root still awaited its restore. The first part of a large restore also ended that wait for all parts.
- **Fix:** while the root awaits its restore, an unknown home and a list across homes are refused. It does so until the last part has added its homes. A list is also refused while one of those has no cell yet.
- **Cost:** none for other clusters. It [missed restores of only some homes](partial-restore-empties-key-space.md).
- **Tests:** `TestRestoreKeepsTheAuthority`, `TestAClusterAwaitsTheLastPartOfItsRestore`.
