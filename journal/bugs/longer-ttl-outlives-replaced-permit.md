# A session that is opened again with a longer TTL outlives a replaced permit

- **Found by** an independent model-run review, by reading. It was not shown on real processes.
- **Shows:** in the register alone, a permit that another had replaced ended after 0.5 s, though its node had confirmed renewals with a TTL of 9 s.
- **Cause:** the cell went by the TTL of the session's first attach.
- **Fix:** each touch gives the TTL at its node. That changes no state, so voters of 0.6.0 may ignore it.
- **Cost:** three bytes for each session in a touch.
- **Tests:** `TestAReplacedPermitIsBelievedForItsNodesTTL`.
