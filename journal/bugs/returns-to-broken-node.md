# A session went back to a node that had lost UDP

- **Found by** an independent model-run test (`cases/failover/returns-to-broken-node`).
- **Showed:** a healthy owner lost its lease 11 s after the fault, having outlived it at its second node.
- **Cause:** three reads, which use TCP, passed for proof that the first node served.
- **Fix:** the session must also have a renewal confirmed there, as a guest.
- **Cost:** a return takes one round trip more.
- **Test:** `TestASessionDoesNotReturnToANodeThatConfirmsNothing` in `client`.
