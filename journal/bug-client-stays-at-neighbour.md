# A client stayed at a neighbour after its session had closed there

- **Found by** an independent model-run test (`cases/clients/client-stays-at-neighbour`).
- **Showed:** a Go program's node restarted, and its session closed meanwhile. Thirty seconds later its host still reported to the neighbour,
  so a complete search of its own site was empty, and its next session had the neighbour's site in its name.
- **Cause:** a session that moves takes its client along, and only a living session brought it back. With one address, reports went wherever the client was.
  An `Open` that failed for any reason, even an ended context, moved the client too.
- **Fix:** the client returns by itself, once its first node has answered for 3 s and failed no read that the other served.
  Reports always try the listed nodes first. A failed `Open` moves the client only if the node is at fault. A session whose link breaks tries the node that it was at first, wherever its client is.
- **Cost:** a probe and up to two reads a second while a client is away.
- **A gap in it,** noted by the developers: a session that was opened while the client was away had the other node's site, so failback, successors and a site's drain took it for another controller.
  The client now remembers its first node's site, or asks for it if that node is connected, which can add 0.3 s to `Open`
  (`TestASessionThatOpensAtANeighbourHasTheSiteOfTheFirstNode` and `TestAClientThatLeftBeforeItsFirstSessionAsksTheFirstNodeForItsSite`, which failed before).
- **Left:** a program whose first node has never answered knows only its address. Its sessions have the site of the node that opens them.
- **Tests:** `TestAClientReturnsToItsFirstNodeWithoutTheSessionThatLeftIt`, `TestAnOpenThatItsCallerGaveUpMovesNoSession` and
  `TestReportsGoToTheOnlyListedNodeThoughASessionHasLeftIt` in `client`. Python has one address and never moves.
