# A dead waiter made a bundle of unrelated records

- **Found by** an independent model-run test (`cases/moves/dead-waiter-labels-records`).
- **Showed:** a machine died with the owner of two records, and a controller that waited for both with `InBundle`. They kept its label, and had no owner after 30 s, beside two standbys with room for one each.
- **Breaks:** a new owner within 15 s, and that a label changes only once the grant has been delivered.
- **Cause:** `push` in `core/lease/unheard.go` calls a grant unheard only if it overwrites something that was not empty.
- **Fix:** a grant is unheard if it changes the label or the origin in any way.
- **Cost:** a queued acquire that adds a label or an origin costs its node one more small operation.
- **Test:** `TestADeadWaiterAddsNoLabelAndNoFailback`.
