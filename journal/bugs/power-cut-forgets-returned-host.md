# A power cut made a node forget a host that had come back from a stand-in

- **Found by** the developers, by reading (`search/power-cut-forgets-returned-host`).
- **Showed:** the host was then cut off, and 20 of 20 answers lacked it with no flag.
- **Cause:** members had struck the host from their copies of the roll. Its return was answered before it was synced, so after the power cut such a copy removed it.
- **Fix:** every arrival is synced before it is answered. On a slow disk that wait would make a late host late again, for ever. So after a wait of 0.5 s the node syncs an empty file, `search-unsynced`,
  and returns stop waiting until the disk has been quick for a minute. A node that starts with that file lets nothing that was said of its hosts before remove them.
  A host also counts as back, however short its silence, if it has another sender, or if its sender says that it has called another node since.
- **Cost:** a late host's call waits for a sync. While a disk hangs, such a host goes to its stand-in, or without one drops out after 5 s and flags its site.
  A node that crashes while its disk is slow awaits hosts that retire elsewhere before it is back.
- **Test:** the case, `TestAHostsReturnIsAnsweredOnlyOnceItOrAWarningWouldOutlastAPowerCut` and `TestNothingThatWasSaidElsewhereRemovesAHostWhoseReturnMayBeUnsaved`.

The case still failed after that fix, for a second reason that needs no power cut. A restarted node took its hosts to have been silent for ever, so it believed a member's word
that the stand-in heard them, which went by a batch from before their return. They now count as heard at the node's start: `TestAStandInsOldBatchDoesNotExcuseHostsThatCameHomeJustBeforeARestart`.

Reading found a third. Of two arrivals that were noted out of order, a restart kept the earlier, which a struck copy could remove: `TestChangesThatWereNotedOutOfOrderKeepTheLaterArrival`.

Two designs were weighed, and not built. A client could put off leaving its stand-in until its return is saved, but older clients would not. A node could distrust struck copies after every reboot,
but hosts that retire during an ordinary power cut would then be awaited.
