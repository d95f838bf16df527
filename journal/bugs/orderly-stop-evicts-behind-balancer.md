# An orderly stop evicted owners behind a load balancer

- **Found by** an independent model-run test (`cases/upkeep/orderly-stop-evicts-behind-balancer`).
- **Showed:** three owners with TTLs of 2 to 3 s could reach nodes only through a TCP balancer. In about half of the stops, some or all lost their leases 3.2 s after their node got SIGTERM. None did after SIGKILL, or on 0.6.0. An owner that could reach only its own node lost its lease likewise.
- **Breaks:** a node's restart moves no lease, and controllers may reach nodes through a balancer. The manual does also ask that they can reach the nodes that a stopping one names.
- **Cause:** since [the fix for stopping regions](stopping-region-fails-over-late.md), `renewAlone` in `client/move.go` calls a dismissed session stalled, so it earns no permit. The node waits 3 s for it to leave, and its connection through the balancer stays at that node for as long.
- **Fix:** only a session whose TTL outlasts the stop and a move, which is one of over 8 s, goes without new permits meanwhile.
- **Cost:** none.
- **Test:** `TestADismissedSessionEarnsMoreTimeOnlyIfItsTTLIsShort`.
