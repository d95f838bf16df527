# A voter's site that loses UDP loses its owners' leases

- **Found by** an independent model-run test: `cases/permits/voter-without-udp-evicts-owners`.
- **Status:** open. Release 0.6.0 has it too.
- **Shows:** regions are 250 ms apart. A site that votes in a cell loses UDP, while TCP passes. Its owners, which write and have the default TTL, are evicted after 2 s, in about one cut of three. [Faults](../../docs/faults.md) promises only a moment of doubt.
  A neighbour in the region saves them. If the whole region loses UDP, owners at its other sites go too. A lone cut of a site that does not vote costs nothing.
- **Cause:** not established. The touch that names no supports seems to lose its race with the withdrawals. The region's voter loses its leader at about that moment, and what it tells the node may hold up the stream.
