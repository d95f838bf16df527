# A node refused a session whose first opening it had not got to answer

- **Found by** an independent model-run test (`cases/clients/first-open-locks-session-out`).
- **Showed:** the session opened at its second node instead. When that crashed within 30 s, it lost its lease although the first was healthy.
- **Cause:** both nodes knew the token, each with its own site, and a node refuses a session that differs from the one it knows.
- **Fix:** `Open` draws a new token for each node that it tries, and asks for the first node's site under one that it never uses.
- **Cost:** none. The node forgets the unused session after 30 s, as before.
- **Test:** `TestAnOpenThatWasNotAnsweredDoesNotKeepTheSessionFromThatNode`, which failed without the fix, and the case.
