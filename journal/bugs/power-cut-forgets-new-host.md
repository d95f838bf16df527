# A power cut made a node forget a host that had just joined

- **Found by** the developers (`search/power-cut-forgets-new-host`).
- **Showed:** the host was then cut off, and 20 of 20 answers lacked it with no flag.
- **Cause:** `search-changes` was not synced, and the roll reached the disk and the members up to 2 s later.
- **Fix:** a call with a host that is new or absent is answered once that is synced, and so is its retry. The file is pruned only when the roll's new name is on disk, and loses a torn end before it grows.
- **Cost:** such a call waits for a sync of the file and one of its folder, which calls share. While the disk hangs, new agents do not start reporting. Other hosts and queries do not wait.
- **Test:** the case, and `TestAHostsFirstWordIsAnsweredOnlyOnceItWouldOutlastAPowerCut`.

A host that was only late [now waits too](power-cut-forgets-returned-host.md). A sync that fails does not fail the call, since members remember hosts too.
its node had not heard so, the power fails within that one sync, and the host is then cut off from both. A sync that fails does not fail the call either, since members remember hosts too.
