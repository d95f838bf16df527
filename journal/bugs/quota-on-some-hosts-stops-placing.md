# A quota on some hosts kept work from the rest of their home

- **Found by** an independent model-run test (`cases/placing/quota-on-some-hosts-stops-placing`).
- **Showed:** with a full quota on `HOME/reserved/gpu-`, 4 or 5 of 6 jobs were refused, though four other hosts of that home had room. 0.6.0 refused all.
- **Breaks:** `Place` returns a refusal only if no other host takes the work.
- **Cause:** `client/place.go` passes over a whole home once 8 of its hosts have refused.
- **Fix:** a refusal by a quota or a certificate names the prefix for which it holds. `Place` passes over just those hosts, and asks for ever more until it has seen past them.
- **Cost:** a search cannot leave out a prefix, so 5,000 such hosts take about six searches. A node or cell of 0.6.0 names no prefix, and its home is passed over as before.
- **Not chosen:** to try every host. A quota on a whole home would then use up the call's time.
- **Tests:** the case, three rows of `TestPlacingGetsPastTheBestHostsAndSaysFullOnlyIfItKnows`, and `TestARefusedAcquireNamesTheKeysOfTheWidestFullQuota`.
