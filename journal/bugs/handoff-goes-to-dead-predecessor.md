# A handoff to a restarted controller never arrived

- **Found by** an independent model-run test, from reading the code. The developers wrote `cases/moves/handoff-goes-to-dead-predecessor`.
- **Showed:** a controller was killed and started again. A handoff to it succeeded, and the record ended up free.
- **Cause:** the cell gives it to the newest session of the name that it knows. That was the dead one, since the new one is attached only by the invitation that goes out beside the handoff.
- **Fix:** when a session expires, what was handed to it and never written goes to a later session of its name. To wait for the invitation would have cost every handoff a round trip.
  That alone did not pass the case: for a second the node still takes the dead session for live, and invited that one. It now invites the one that renewed last.
- **Left:** the record has no writer for the rest of the dead session's TTL. A name without a site sends no such invitation, so the new session must have come to the cell by itself. `PrepareHandoff` avoids both.
- **Test:** `TestAHandoffThatADeadSessionGotGoesOnToItsNamesake` in `internal/core/lease`, and the case.
