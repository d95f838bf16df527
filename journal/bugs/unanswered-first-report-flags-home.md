# A host that retired at a stand-in flagged its own site, if that had never answered

- **Found by** an independent model-run test (`cases/search/unanswered-first-report-flags-home`).
- **Showed:** a client's first report reached its node, but the answer was lost. 50 s after the host had retired at a stand-in, every answer was still flagged.
- **Cause:** a stand-in passes a retirement on only to the sites that the client names, and that knows only those which have answered.
- **Fix:** the client remembers the hosts that it sent to a first node of unknown site, and goes on telling that node of their retirement until it answers.
- **Cost:** a needless retirement after a call that never arrived.
- **Test:** `TestHostsAreRetiredFromAFirstNodeThatNeverAnswered`.
- **Left:** a client that exits before its first node is back cannot tell it.
