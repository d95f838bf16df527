# A controller could block a new home

**Found by** an independent model-run test (`cases/clients/tenant-blocks-add-home`).

**Showed:** after one cancel with a chosen request ID, `admin add-home` never finished.

**Cause:** the operation that founds a home has an ID made from its name, a session can leave a receipt under any ID, and the cell looked for a receipt first.

**Fix:** foundings and the steps of a move, which guard themselves against repeats, ignore receipts. All other IDs are random, or masked by a session's secret token.

**Cost:** none. Entries of earlier releases replay as they did.

**Test:** `TestAClientsReceiptDoesNotStopAHomesFounding`.
