# A node could not start on a full disk

- **Found by** an independent model-run test (`cases/disks/full-disk-cannot-start`).
- **Showed:** five starts ended with "no space left on device", although the running node had served.
- **Cause:** each start wrote the unchanged stamp again.
- **Fix:** an unchanged stamp is not written. The other stamps, and the file that names the log's format, wait for room.
- **Cost:** none. The node's replicas open once there is room, and it serves through the other voters meanwhile. Its very first start [waits](full-sync-ends-node.md) for a block for the stamp.
- **Test:** `TestANodeStartsOnAFullDisk` in `internal/disk/store`.
