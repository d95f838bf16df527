# A log that had lost its start kept its vote

- **Found by** an independent model-run test (`cases/media/damaged-first-segment-keeps-vote`).
- **Showed:** one bit flipped in the oldest log file of one voter in five, or that file was deleted. The voter passed for current, elected a laggard, and a saved write was lost at every site.
- **Cause:** a start took any first record for the log's beginning, and checked only the count of writes and the saved commit index. That index is saved one write late. If no later file held an entry, nothing showed that the last entries had gone.
- **The same mistake:** a Pebble manifest that had lost its last record, once the log had been cut back to that checkpoint. And after a reboot, a newest file that was deleted or emptied left a disk that an operator could vouch for.
- **Fix:** every record saves the index that the log has reached, and a replica whose log and checkpoint end before it is corrupt. The postscript moved from the segment to a file of its own, `synced`, which is also written after each segment's first append. So a log that is missing altogether is now set aside too, with its state.
- **Cost:** about 5 bytes a record, and one more synced write for each 2 MiB of log.
- **Limit:** a log is guarded from its first write under 0.7.0. In one that 0.6.0 wrote last, a damaged first record is found, but a deleted oldest file looks like one that a checkpoint has freed.
- **The first version** [ended a node that had no descriptor free](no-descriptor-ends-node.md).
- **Not done:** renaming the files, whose suffix `.log` invites cleaning jobs. Release 0.6.0 would not find them after a step back.
- **Test:** `TestAHarmedDiskHasAllThatItAcknowledgedOrNoVote` flips, cuts, removes and ages every file in eight states. On the old code six of the states failed.
