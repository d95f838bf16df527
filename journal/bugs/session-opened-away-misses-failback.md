# A session that opened at a neighbour got no failback

- **Found by** the developers, and shown by `cases/clients/session-opened-away-misses-failback`.
- **Showed:** a controller with `Failback` opened its session while its node was down. It had the neighbour's site, so the records that its predecessor had lost never returned, and an upgrade took it for another controller.
- **Cause:** the site in a name both told controllers apart and said where to find one, and here the two differ.
- **Failed attempt:** giving the session [the first node's site](client-stays-at-neighbour.md), which broke handoffs and standbys.
- **Fix:** the two are kept apart. The site stays that of the node that opens the session. A client that opens one elsewhere also names its first node, by site if it has opened a session there and otherwise by address.
  Failback and the choice of a successor go by that `own_site`. A site that the topology no longer has does not count, and nothing fails back to a session whose own site is off duty.
- **Not covered,** by the code: a client that has never reached its first node, and lists it under another address than the topology's. A site's drain does not drain such a session.
- **Cost:** three fields in the API, and one in a session's description.
- **Tests:** `TestASessionThatOpensAtANeighbourTakesItsPredecessorsPlace` and `TestNothingFailsBackToASessionWhoseOwnSiteIsOffDuty`.
