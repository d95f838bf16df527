# A waiter that was checked as an heir lost its own leases

- **Found by** the developers, with [the same for standbys](checked-heir-loses-own-leases.md) (`cases/failover/checked-waiter-loses-own-leases`).
- **Status:** open.
- **Showed:** a controller's path dropped large packets, and its small writes passed. It waited for a large record, whose owner was cut off. It lost its own record, though another waiter got the large one.
- **Cause:** a cell cannot pass a waiter over, so it sent a padded page that ended the whole session.
- **A fix that we undid:** the waiter passes itself over. The Go library sends the standbys' echo, on a connection of its own. If that is missing for 1.5 s it cancels its waiting acquires in that cell.
  It queues again, at the back, once an echo crosses or after 14 s. Its calls go on waiting. `cut-waiters-fail-one-by-one` then took 8.5 s in one run.
- **Its cost:** a handshake for each waiter that is checked, and two fields in the API. A healthy waiter whose handshake and echo take over 1.5 s loses its places in that cell.
  A sole waiter whose large packets are dropped only on their way out gets the record about 18 s after the cut, and could not have written as much.
- **Why it was undone:** an independent model-run test showed that a sole waiter which only could not open a new connection stepped aside too. The failover took 19 s, and not 7 (`cases/heirs/sole-waiter-steps-aside`).
  The 15 s comes before sparing an owner. Nor did the fix help a waiter whose site's own link is narrow.
- **Not tried:** keeping the waiter in its queue, and having the cell pass it over while it says `narrow`.
- **Tests:** the case and `checked-waiters-site-loses-own-leases`, expected to fail.
