# A notice stranded a session at a node that was cut off

- **Found by** an independent model-run test.
- **Showed:** a controller's node was cut off while one of its homes moved, and it lost its leases in the others. After other fixes it kept them, but was in doubt until 4.2 s after the cut.
- **Cause:** the neighbour that renewed it delivers no events, so it withheld every confirmation behind the notice, and the client did not see that it did better.
- **Fix:** a guest gets confirmations with their barrier, which the client checks itself. A session whose own node confirms nothing while such a one waits leaves at once.
- **Cost:** a node that is 0.8 s late with a notice loses the session to a neighbour, where it had 3 s or more.
- **Test:** `TestAGuestIsToldOfABarrierThatItHasNotReached` in `internal/node/gateway`, and `TestANodeThatOwesEventsIsLeftAsSoonAsANeighbourShowsThat` in `client`.
