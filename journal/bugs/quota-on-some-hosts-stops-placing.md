# A quota on some hosts kept work from the rest of their home

**Open.**

- **Found by** an independent model-run test (`cases/placing/quota-on-some-hosts-stops-placing`).
- **Showed:** with a full quota on `HOME/reserved/gpu-`, 4 or 5 of 6 jobs were refused, though four other hosts of that home had room. 0.6.0 refused all.
- **Breaks:** `Place` returns a refusal only if no other host takes the work.
- **Cause:** `client/place.go` passes over a whole home once 8 of its hosts have refused.
