# A dead waiter splits a bundle that has no standby

**Open.**

- **Found by** an independent model-run test.
- **Shows:** the owner of a bundle dies together with a waiter for one of its records. A later request for that record brings it without the rest, though all show one label and pool.
- **Cause:** `putBack` in `core/lease` does not restore the last owner, by which unowned records form a lot.
- **Test:** `cases/moves/dead-waiter-splits-unowned-bundle`.
