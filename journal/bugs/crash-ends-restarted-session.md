# A crashed session's close ends its successor

- **Found by** an independent model-run test.
- **Shows:** a controller with a fixed token crashes while its home moves, and starts again. When the move ended it lost a new lease, and believed for up to 0.6 s beside the heir.
- **Cause:** the close followed the home, found the new process's attachment under the same ID, and ended that. Any late close could do the same.
- **Fix:** from format 7 a cell counts the openings that have used an attachment. A close names the count that its session heard while it was open and its process lived. If another opening has come since, nothing ends, and what is left expires.
- **Cost:** a client that does not say `single_use`, and closes within moments of being carried for the second time, gets `UNKNOWN`. Its leases then expire after a TTL.
  At first they took a whole permit, since the close had told the sponsors to keep quiet. A model-made review found that.
- **Wrong turn:** we first counted only changes of opening. An attachment that the successor had made then looked unused, and the case still failed.
- **Rejected:** naming the last life that used the attachment. A late acquire of the old life would make that the last again.
- **Tests:** `TestACloseEndsNothingThatALaterOpeningHasUsed`, `TestALateCloseEndsNoLaterSessionOfItsToken`.
