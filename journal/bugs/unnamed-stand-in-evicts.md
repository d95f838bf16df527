# A second silent sponsor evicts an owner whose stand-in is not yet named

- **Found by** the developers, as seed 525 of the simulator.
- **Shows:** one sponsor does not hear a node for 2.4 s, and is replaced. Another then misses it too. The healthy owner is ended, though two sponsors answered it.
- **Cause:** a stand-in's support waited for the next touch, up to 3 s later. The node judged its sponsors as they were now, and so saw nothing wrong, while its permit lost a second support.
- **Fix:** the node touches at once if the supports that its permit names fall two renewals behind those that it has.
- **Cost:** a touch sooner than otherwise.
- **Test:** `TestAStandInIsNamedBeforeASecondSponsorWithdraws`.
