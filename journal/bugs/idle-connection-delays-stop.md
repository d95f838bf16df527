# One silent connection delayed a node's stop by 10 s

- **Found by** an independent model-run test (`cases/heirs/idle-connection-delays-stop`).
- **Showed:** with one TCP connection that had sent nothing, a node ended 9.9 s after SIGTERM.
- **Cause:** gRPC's `Stop` waits for connections that are in their handshake, which has 10 s.
- **Fix:** once calls have had their time to finish, the node closes every client connection itself.
- **Also:** [nodes whose 512 descriptors were full of idle connections](../audit-of-0.6.0.md) had taken 10 s too. One now stopped in 0.3 s, with 700 such connections.
- **Cost:** none.
- **Test:** the case, and `TestADispersedCrowdClosesAConnectionThatHasSaidNothing`.
