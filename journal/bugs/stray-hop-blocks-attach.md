# The example's Attach looped on a hop that was left behind

**Found by** an independent model-run test, as a lead.

**Showed:** in `examples/subscribers`, a hop was revoked by force and its subscriber detached. `Attach` then went round until its context ended.

**Cause:** the revoke took the hop out of its bundle, so `Detach` missed it. `Attach` took every `ErrExists` for a session that another site had just made.

**Fix:** after `ErrExists` it requests the hops that exist, and deletes those that come without a session.

**Left:** until it is detached, a session that has lost a hop in this way is installed without it by its next owner.

**Test:** `TestAHopThatWasLeftBehindKeepsNoSessionFromStarting`.
