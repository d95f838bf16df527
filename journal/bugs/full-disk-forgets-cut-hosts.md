# A node with a full disk forgot the hosts that joined

- **Found by** an independent model-run test (`search/full-disk-forgets-cut-hosts`).
- **Showed:** five hosts joined while the disk was full, and were cut off. The region's nodes restarted. From 15 s on, answers lacked them with no flag.
- **Cause:** the error of the write to `search-changes` was dropped, so the call was answered with nothing on disk.
- **Fix:** before it answers, the node leaves an empty file with each host's hash in its name. They go once a roll has been saved, and a run that finds them awaits those hosts.
  Past 32, which should fit in the folder as it is, one host with no ID stands for the rest. A return that could not be written leaves `search-unsynced`, as on a slow disk.
- **Cost:** if over 32 joined, the site is flagged after such a restart until `kestrel report --forget-silent`, even if all come back.
- **Test:** the case, and `TestHostsThatJoinedOnAFullDiskAreAwaitedAfterARestart`.

A first version had only the host with no ID, so the case never saw a complete answer again. To refuse the call would keep new hosts out of search for as long as the disk is full. A disk that cannot take even an empty file counts as one that has failed.
