# A node with a full disk forgot the hosts that joined

- **Found by** an independent model-run test (`search/full-disk-forgets-cut-hosts`).
- **Showed:** five hosts joined while the disk was full, and were cut off. The region's nodes restarted. From 15 s on, answers lacked them with no flag.
- **Cause:** the error of the write to `search-changes` was dropped, so the call was answered with nothing on disk.
- **Fix:** before it answers, the node leaves the empty file `search-unsaved`, which goes once a roll has been saved. A run that finds it awaits one lost host with no name.
  A return that could not be written leaves `search-unsynced`, as on a slow disk.
- **Cost:** after such a restart the site is flagged until `kestrel report --forget-silent`, even if all its hosts come back.
- **Test:** the case, and `TestHostsThatJoinedOnAFullDiskFlagTheSiteAfterARestart`.

To refuse the call would keep new hosts out of search for as long as the disk is full. A disk that cannot take even an empty file counts as one that has failed.
