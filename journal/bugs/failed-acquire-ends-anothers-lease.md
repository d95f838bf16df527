# A withdrawn acquire ended the lease that another call returned

- **Found by** an independent model-run test.
- **Showed:** three threads wait for a record or its bundle, and the sidecar pauses. Two give up, and the third is given the lease, which is then recalled and left with no owner: 100 to 219 of 600 in three runs.
  [Another bug](two-failed-acquires-keep-record.md) had mostly hidden it, to 12 of 600.
- **Cause:** the sidecar gave a lease back as soon as the calls that it had answered so far were withdrawn, though another was about to return it. And the library overlooked a mate that had answered an acquire of its own.
- **Fix:** a withdrawal waits for the running calls that name the record or a mate. Records that were granted together stay while a caller has any of them, and go back with the last withdrawal.
- **Failed attempts:** the wait alone saved all single records, but not 141 of 300 bundles.
  Sparing all of a requested record's label was wrong both ways, as an independent model-run test found. It kept 257 of 387 failed requests for an earlier record's sake, and missed plain waits.
- **Cost:** a withdrawal can wait for as long as such a call runs. A failed acquire's record stays with the session while another call's record of the same grant does.
- **Tests:** `TestProtocol/withdraw-late` and `withdraw-mates`, and the cases `failed-acquire-ends-anothers-lease`, `failed-wait-ends-lease-of-mate` and `failed-request-keeps-record-with-own-label` in `cases/sidecar`.

## What is left

The cell's cancel of a bundle recalled all of the session's records with its label, also those that were held before. From format 8 it recalls [only what came with it](../provisional-grants.md) (`TestProtocol/withdraw-label`).
By reading, a Go caller that gives up just as a bundle arrives also ends what another call got of it.
