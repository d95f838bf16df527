# A handoff by name went to a dead controller, though a namesake ran

- **Found by** the developers. It came with [the preference for near namesakes](handoff-picks-far-namesake.md), and was in no release.
- **Showed:** `upf` had moved to a third site, and its old machine had just died. `Handoff("upf")` succeeded, and the record ended up free or in its pool (`cases/moves/handoff-misses-live-namesake`).
- **Cause:** an entry must do the same at every voter, so it cannot ask who is silent. At the expiry the record went on only to a session of the same name *and site*.
- **Fix:** where a bare name fits two sessions, the grant is [unheard](dead-waiter-strands-record.md) and remembers its giver. If the session ends without having heard of it, the handoff is decided again among the namesakes that the leader hears.
  It goes to neither the giver nor a drained one. As before a queue comes first, and no record is sent on twice *(format 7)*.
- **Not enough:** a node counts a grant as heard if it sends it within 0.4 s of a renewal, which a machine that has just died also passes. For these grants it waits for the next renewal.
- **Not chosen:** the leader could name the silent sessions in the handoff's entry, but one that has just died is not silent yet. To send on whatever was never written would take a record hours later from its pool to a stranger, whatever its capacity.
- **Cost:** the record has no writer until the dead session expires. 0.6.0 gave it at once to the live one, if that was the newer. One small operation more for each such handoff.
- **Tests:** `TestAHandoffToADeadNearNamesakeGoesOnToOneAtAThirdSite`, `TestAHandoffJustAfterANearNamesakesLastRenewalReachesTheLiveOne`, and the case. All three fail without the fix.
