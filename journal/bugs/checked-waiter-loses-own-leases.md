# A waiter that was checked as an heir lost its own leases

- **Found by** the developers, with [the same for standbys](checked-heir-loses-own-leases.md) (`cases/failover/checked-waiter-loses-own-leases`).
- **Showed:** a controller's path dropped large packets, and its small writes passed. It waited for a large record, whose owner was cut off. It lost its own record, though another waiter got the large one.
- **Cause:** a cell cannot pass a waiter over, so it sent a padded page that ended the whole session.
- **Fix:** the waiter passes itself over. The Go library sends the standbys' echo, on a connection of its own. If that is missing for 1.5 s it cancels its waiting acquires in that cell.
  It queues again, at the back, once an echo crosses or after 14 s. Its calls go on waiting. `cut-waiters-fail-one-by-one` then took 8.5 s in one run.
- **Cost:** a handshake for each waiter that is checked, and two fields in the API. A healthy waiter whose handshake and echo take over 1.5 s loses its places in that cell.
  A sole waiter whose large packets are dropped only on their way out gets the record about 18 s after the cut, and could not have written as much.
- **Left:** a waiter at a site whose own link drops large packets is still ended (`checked-waiters-site-loses-own-leases`), since the page is padded as far as its node. So is one of Python's HTTP client or of an older library.
- **Tests:** the case, and `TestAWaiterThatFailsItsCheckLeavesTheQueueForOneFailover`.
