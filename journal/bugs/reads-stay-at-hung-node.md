# Reads stayed at a node that hung

- **Found by** an independent model-run test.
- **Showed:** `Get` was refused after 14 s, although the second address served.
- **Cause:** only a broken connection made the client move on, and silence takes 15 s to break one.
- **Fix:** `Get`, `List`, `Locate` and `Watch` ask the next node when one refuses or uses up half of the time left, until each address has had its turn. `Search` does too, and `Scan` until its first page.
- **Cost:** with several addresses, a slow read is asked twice, and a refusal of each node.
- **Test:** `TestReadsLeaveANodeThatDoesNotServeThem` in `client`.
