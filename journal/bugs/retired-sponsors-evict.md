# Retiring two sponsors evicts healthy owners

- **Found by** an independent model-run test.
- **Shows:** with a TTL of 0.8 s, two sites are retired within 1.5 s. Owners in a third region, which both sponsored, lost their leases.
- **Cause:** nodes send nothing to a retired site, which runs on and withdraws its supports. A node looked only at the health of its new sponsors, and left a second between touches that name them.
- **Fix:** a node touches at once when the sponsors that its permit names falter, with a trial if the new ones have yet to answer. Voters ignore withdrawals from sites that have left the fleet.
- **Cost:** a touch sooner than otherwise.
- **Tests:** `TestSponsorsThatRetireInTurnEvictNobody`. The case had no eviction and no doubt in ten rounds.
