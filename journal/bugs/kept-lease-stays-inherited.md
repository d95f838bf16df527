# A lease that an heir had requested still counted as inherited

- **Found by** an independent model-run test, from reading the code.
- **Showed:** after [`keep_fence`](subscriber-snatched-back.md), the bundle went on using its owner's capacity.
- **Cause:** it changed the origin, and not the flag by which capacity is counted and a successor takes over.
- **Fix:** it clears that too. **Cost:** none.
- **Test:** `TestAnHeirThatKeepsALeaseEndsItsBundlesFailback` in `internal/core/lease`.
