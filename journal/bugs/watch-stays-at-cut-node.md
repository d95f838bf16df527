# A watch stayed at a node that was cut off

- **Found by** an independent model-run test.
- **Showed:** it missed a put and ended after 27 s, although its second address served.
- **Cause:** it resumed at the same node for as long as that took connections.
- **Fix:** see [reads at a node that hung](reads-stay-at-hung-node.md).
- **Cost:** as there.
- **Test:** `TestReadsLeaveANodeThatDoesNotServeThem` in `client`.
