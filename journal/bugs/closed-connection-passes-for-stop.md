# A connection that the node closed passed for its host's stop

- **Found by** the developers in reading, and separately by an independent model-run test (`cases/clients/displaced-agents-pass-for-stopped`).
- **Showed:** a full node closed live agents' connections, and 15 s later unflagged answers had 2 or 4 of 6 hosts. A collector's other hosts would likewise pass for stopped if its connection carried one call after a cut.
- **Cause:** any end of a connection counted as the host's, and so did any later report on it.
- **Fix:** only an end that the client makes unasked counts, or 2.5 s of steady reports without the host.
- **Cost:** a host that does stop just as it is sent away is lost, and flags its site.
- **Test:** the case, `TestOnlyAClientThatLeavesUnaskedHasHungUp` and `TestAConnectionThatRecoversForAMomentShowsNoStop`.

This fix and its tests went when [the node stopped guessing](proxy-hides-cut-hosts.md) that a host has stopped. The case remains.
