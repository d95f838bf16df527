# A release at a node that had missed its home left the record held

- **Found by** the developers, by reading, and shown by `cases/clients/release-at-stale-node`.
- **Showed:** a home was added while a node was cut off, and a load balancer sent that node a Python owner's release. `release` returned, and the record was still held 15 s later, by a session that had forgotten it.
- **Cause:** a node that cannot ask the root calls a home unknown by its own maps, which is `INVALID`. Python took that for success, since a removed home has no leases. Both libraries stop repeating a release or cancel on it.
- **Fix:** such a node refuses a session's release or cancel, so the libraries ask again. Python's `release` raises `Unknown` for an invalid answer, as Go's does.
- **Cost:** a release in a home that really is gone is repeated until the root answers.
- **Tests:** the case, `TestANodeThatMayHaveMissedAHomeLetsASessionAskAgainToLeaveIt`, and Python's `test_an_invalid_release_is_no_success_and_is_not_repeated_for_good`.
