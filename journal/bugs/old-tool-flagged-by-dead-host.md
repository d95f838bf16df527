# One dead machine flagged all of an old tool's answers

- **Found by** an independent model-run test (`search/old-tool-flagged-by-dead-host`).
- **Showed:** tools of 0.3.0 and 0.4.0 flagged full, unordered answers with the reason "7".
- **Cause:** they judge answers themselves, and flag any gap that they do not know.
- **Fix:** a library that sends no date is told `TOO_OLD` if the answer is full and unordered, and otherwise `PARTIAL`. Leaving the gap out would be wrong if hosts expired on the way, and `TOO_OLD` flags just then.
- **Cost:** the reason that those tools print is inexact.
- **Test:** `TestAnOldLibraryIsToldOfLostHostsInWordsThatItKnows`.
