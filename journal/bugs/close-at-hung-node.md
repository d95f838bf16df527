# Close stayed at a node that hung

- **Found by** an independent model-run test.
- **Showed:** `Close` failed after 14 s beside a healthy second address, and the record passed on after 6 s.
- **Cause:** its call kept the session from being opened anywhere else.
- **Fix:** the call is given up when the session gives its node up, and made again at the next. The end of the streams cannot be the sign, since a healthy node ends them as it begins to close.
- **Cost:** none.
- **Test:** `TestCloseLeavesANodeThatHangs` in `client`.
