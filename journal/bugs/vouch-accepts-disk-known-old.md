# `vouch` accepted a disk that its peers knew to be old

- **Found by** a model-made study of recovery (`cases/fleet/vouch-accepts-disk-known-old`).
- **Showed:** status suggested vouching for a restored disk, though the present voters had shared later writes with it. The command exited 0, a write was lost and a fence repeated.
- **Cause:** a short log alone shows nothing, since its voter may only have lagged. Nobody kept how far it had been.
- **Fix:** each replica saves the highest index that it has heard each peer apply, and tells the peer. A log that ends before that is on a disk that has gone back.
  No word makes it count as current. The site's other replicas share the disk, so `vouch` refuses [each until it has had a vote again](exposed-machine-votes-in-other-cells.md).
- **Options:** a count of writes would be passed again by an old disk that keeps pledging, and the finding would have to be saved. An applied index needs no such state, and heartbeats had it already.
  Counting the disk as empty was rejected: five voters restored from images a moment apart would then each expose the others, and never restart.
- **A second gain:** if the mark is of the very run that hears it, proof and disk have gone back together, as in a machine restored with its memory. That run gives up its vote.
  The first version did so for any voter behind its mark. After a recovery that really lost entries, such a voter would have changed its identity for ever.
- **Cost:** about 20 bytes in each heartbeat, and 100 in each write of the log. A log that comes to rest gets one write more after 4 s, unless its disk is slow or short of room.
  The first version waited 1 s, and so wrote twice, and before the log's end had been marked as synced.
- **Limit:** it [proves nothing](../impossible-recoveries.md). An image from after the last write that a present voter heard of passes. Followers tell each other every 2 s, and save that with their next write.
- **Tests:** the case, `TestNobodyCanVouchForADiskThatPeersKnowToBeOld`, `TestAMachineRestoredWithItsMemoryIsExposedByPeersThatHaveSeenItGoOn`.
