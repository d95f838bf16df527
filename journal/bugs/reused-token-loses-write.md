# A write was acknowledged from a closed session's receipt

- **Found by** an independent model-run test: `cases/clients/reused-token-loses-write`.
- **Showed:** a job opened each run's session under the same token, and gave its write the same request ID. From the second run on the write got the first run's answer, and was not saved. The libraries draw their tokens, and were not affected.
- **Cause:** an operation's ID came from the token and the request ID alone, and the cell answers a known ID from its receipt.
- **Fix:** the ID of a write or a release also takes in its fence, which is new in every lease. To refuse the token, every node would have to remember every closed session.
- **Acquires** had the same fault, and were [fixed later](../facts-in-the-cell.md#a-reused-token).
- **Cost:** a retry that crosses the upgrade of its node finds no receipt, and its outcome is unknown.
- **Test:** `TestASessionThatHasTheTokenOfAClosedOneGetsNoneOfItsAnswers`.
