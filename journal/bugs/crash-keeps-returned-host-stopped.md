# A crash made a host that had returned pass for stopped

- **Found by** an independent model-run test (`search/crash-keeps-returned-host-stopped`).
- **Showed:** a stopped host came back within 15 s, and its node was killed after the first report and came back cut off from it. Answers lacked it, unflagged.
- **Cause:** only hosts that were off the roll or absent were noted in `search-changes`. A host that came back from a stand-in had the same gap, and a struck copy of the roll then removed it.
- **Fix:** every report that gives a host a new stamp is noted before it is answered, and one that ends a stop always does.
- **Cost:** an unsynced append for each call with a host that was silent for over 1.7 s.
- **Test:** `TestAHostsReturnOutlastsACrash`.
