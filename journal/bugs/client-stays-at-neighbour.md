# A client stayed at a neighbour after its session had closed there

- **Found by** an independent model-run test (`cases/clients/client-stays-at-neighbour`).
- **Showed:** a Go program's node restarted, and its session closed meanwhile. Thirty seconds later its host still reported to the neighbour,
  so a complete search of its own site was empty, and its next session had the neighbour's site in its name.
- **Cause:** a session that moves takes its client along, and only a living session brought it back. With one address, reports went wherever the client was.
  An `Open` that failed for any reason, even an ended context, moved the client too.
- **Fix:** the client returns by itself, once its first node has answered for 3 s and failed no read that the other served.
  Reports always try the listed nodes first. A failed `Open` moves the client only if the node is at fault. A session whose link breaks tries the node that it was at first, wherever its client is.
- **Cost:** a probe and up to two reads a second while a client is away.
- **A gap in it,** shown by the developers (`cases/clients/session-opens-away-from-serving-node`): a session that opened in those 3 s had the neighbour's site, though the first node served.
  `Open` now tries that node first if it is connected. That costs a probe and a read, and at most 0.8 s or a quarter of the call's time.
  `TestASessionOpensAtTheFirstNodeAsSoonAsThatServes` failed before, and `TestAFirstNodeThatIsSlowToOpenASessionLeavesTheNeighbourItsTime` holds the limit.
- A session that opens while the first node does not serve has the other node's site, as `Session.Site` says. [Failback and successors](session-opened-away-misses-failback.md) go by the first node's.
- **Tried and undone:** giving such a session the site of the first node, so that failback, successors and a site's drain would know it. A model-run test showed that this was worse.
  A standby took the name of a retired site and never inherited (`history/new-session-takes-retired-site`), and a handoff looked for its session near a dead node
  (`history/handoff-misses-session-opened-elsewhere`). `TestASessionHasTheSiteOfTheNodeThatOpenedIt` holds the rule.
- **Tests:** `TestAClientReturnsToItsFirstNodeWithoutTheSessionThatLeftIt`, `TestAnOpenThatItsCallerGaveUpMovesNoSession` and
  `TestReportsGoToTheOnlyListedNodeThoughASessionHasLeftIt` in `client`. Python has one address and never moves.
