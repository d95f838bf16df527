# A dead waiter splits a bundle that has no standby

- **Found by** an independent model-run test.
- **Shows:** the owner of a bundle dies together with a waiter for one of its records. A later request for that record brings it without the rest, though all show one label and pool.
- **Cause:** `putBack` in `core/lease` does not restore the last owner, by which unowned records form a lot.
- **Fix:** an unheard grant remembers it, and a grant that takes a record from its mates counts as unheard *(format 7)*.
- **Failed attempt:** restoring it also for a record that waits for recalled mates left that waiting for good, which `TestNoRecordWaitsForNothing` found.
- **Cost:** one more log entry after such a grant.
- **Test:** `cases/moves/dead-waiter-splits-unowned-bundle`.
