# A token that is used again is never renewed

- **Found by** an independent model-run test.
- **Shows:** a session is carried to a neighbour and closed there. A new one with its token opens at the first node. None of its 40 renewals was confirmed, and renewal 50, which it had never sent, was.
- **Cause:** the first node still had the old session, and dropped each sequence up to that one's last.
- **Fix:** a node cannot tell a new session from one that is opened again, so each opening begins a life with a number. Confirmations carry it, and none is for a renewal from before it.
  A life that starts with a lower sequence makes the node forget all that it keeps by sequence. Sponsors repeat the round of what they answer, so late answers to the old life count for nothing.
- **Cost:** a session that is opened again loses the confirmations that were on their way. The Go library says `single_use`, and loses none.
- **Tests:** `TestATokenThatWasClosedElsewhereRenewsFromOne`, `TestANewLifeIsConfirmedFromItsFirstRenewal`, `TestLateAnswersToAnEarlierLifeConfirmNothing`.
