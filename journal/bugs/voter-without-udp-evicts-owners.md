# A voter's site that loses UDP loses its owners' leases

- **Found by** an independent model-run test: `cases/permits/voter-without-udp-evicts-owners`.
- Release 0.6.0 has it.
- **Shows:** regions are 250 ms apart. A site that votes in a cell loses UDP, while TCP passes. Its owners, which write and have the default TTL, are evicted after 2 s, in about one cut of three. [Faults](../../docs/faults.md) promises only a moment of doubt.
  A neighbour in the region saves them. If the whole region loses UDP, owners at its other sites go too. A lone cut of a site that does not vote costs nothing.
- **Cause:** in each of four traced evictions, the site had come to lead the cell. A leader that hears no heartbeats for 0.7 s takes no writes, and its node asks for a permit without supports only after that.
  The next leader has the withdrawals already, and ends the session before that touch has found it. To a new leader this looks just like the loss of the old one's region.
- **Failed attempt:** letting the old leader propose until 1.3 s. Six runs of six still failed. In two of three that were traced, the touch never reached its queue; we did not find what holds it back.
- **Fix:** the node [tells every voter of that touch](new-leader-evicts-sponsorless-owner.md#the-second-fix), over TCP.
- **Test:** the case. It passed 6 runs of 6, with six cuts in each.
