# A refuge's crash evicted a healthy owner

- **Found by** an independent model-run test (`cases/heirs/refuge-crash-evicts`).
- **Showed:** a session was sent to another region, whose node then crashed. Its 5 records moved after 10 s, though seven nodes were in reach.
- **Cause:** the session forgot the stopping node's list once it had used it, and kept only the neighbours of its first node, which had all stopped.
- **Fix:** until it is back at its first node, a session keeps that list, and the neighbours of the node that serves it. Outside its region it tries those neighbours first.
- **Cost:** none.
- **Test:** `TestASessionWhoseRefugeDiesGoesToAnotherThatItKnowsOf`.
