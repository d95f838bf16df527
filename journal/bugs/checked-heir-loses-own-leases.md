# A standby that is checked as an heir loses its own leases

- **Found by** the developers, as a cost of [checking all heirs at once](cut-waiters-fail-one-by-one.md) (`cases/failover/checked-heir-loses-own-leases` and `checked-site-loses-own-leases`).
- **Shows:** a standby's path drops large packets, and its small writes pass. The owner of a large record in its pool is cut off, and another standby inherits that.
  The first loses its own record all the same: after 12.0 s if the path is that to its node, and after 12.6 s if it is its site's link. The record fails over as usual.
- **Cause:** the check is a padded page among the session's events. It blocks the connection that the writes share, and the only verdict that follows is that the session is cut off.
- **Failed attempt:** the node sent a Go session with leases only a notice. That sent an echo on a new connection and, until one crossed, had its node offer no capacity.
  The first case passed. But a sole standby whose path dropped only the large packets that it sent, and which inherits after 7.5 s, had nothing after 40 s.
  A failover that never comes is worse. A new connection cannot test one direction alone, since a TLS handshake has large packets both ways. The attempt did nothing for a site's link.
- **Not tried:** sparing standbys that hold records, since two of them would again fail one after another, past the 15 s. Nor reconnecting without the padding, which takes a handshake.
- **Fix:** a standby need not be ended for a narrow path, only passed over.
  - A cell already knows which sites' links are narrow, from the padded renewals. It now sends their standbys no page.
  - For the way from the node, a Go standby is told only the page's size, and sends an echo over a new connection. While that is missing it says `narrow`, and inherits last. So the sole standby of the failed attempt still inherits.
  - Narrow standbys now come after those that are only beside the owner.
- **Cost:** a handshake for each standby that is checked, and a touch if its echo takes over 200 ms.
- **Left:** a waiter cannot be passed over, so it still gets the padded page and is ended (`cases/failover/checked-waiter-loses-own-leases`). So is a standby of Python's HTTP client or of an older library.
- **Found with it:** a voter ignored all notices for a TTL after it had been out of touch, as in a new cell, and so missed the one warning that starts the checks.
  That an owner calls itself blocked is no silence, and is now always heard. `TestAWaiterIsCheckedIfANewCellsOwnerIsCutOffAtOnce` was an expected failure.
- **Tests:** the two cases, and `TestAStandbyThatFailsItsCheckSaysSoAndGoesOnWriting` in `client`.
