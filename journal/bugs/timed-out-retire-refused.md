# A retirement that timed out was called refused

- **Found by** the developers, in reading, and separately by an independent model-run test (`clients/refused-retirement-applies`), in which `report` exited 4 and had applied.
- **Showed:** `Retire`, `Announce`, `Report` and `ForgetSilent` failed with `ErrRefused` when their node had the request and did not answer in time.
- **Cause:** their errors were mapped as those of reads.
- **Fix:** such a call is refused only if nothing was sent, or the node turned down all that was. Otherwise it is unknown.
- **Cost:** a call of over 1,000 hosts with a bad one in a later part is unknown too, since the earlier parts were taken. Its message has the reason.
- **Test:** the case, and `TestAWordThatMayHaveArrivedIsNotRefused`.
