# A standby that is checked as an heir loses its own leases

Open.

- **Found by** the developers, as a cost of [checking all heirs at once](bug-cut-waiters-fail-one-by-one.md) (`cases/failover/checked-heir-loses-own-leases` and `checked-site-loses-own-leases`).
- **Shows:** a standby's path drops large packets, and its small writes pass. The owner of a large record in its pool is cut off, and another standby inherits that.
  The first loses its own record all the same: after 12.0 s if the path is that to its node, and after 12.6 s if it is its site's link. The record fails over as usual.
- **Cause:** the check is a padded page among the session's events. It blocks the connection that the writes share, and the only verdict that follows is that the session is cut off.
- **Failed attempt:** the node sent a Go session with leases only a notice. That sent an echo on a new connection and, until one crossed, had its node offer no capacity.
  The first case passed. But a sole standby whose path dropped only the large packets that it sent, and which inherits after 7.5 s, had nothing after 40 s.
  A failover that never comes is worse. A new connection cannot test one direction alone, since a TLS handshake has large packets both ways. The attempt did nothing for a site's link.
- **Not tried:** sparing standbys that hold records, since two of them would again fail one after another, past the 15 s. Nor reconnecting without the padding, which takes a handshake.
- **What might work:** the attempt, with a standby that fails its echo put last in the cell's deals and not left out. The cell would have to be told of that. A node would need the same towards leaders.
