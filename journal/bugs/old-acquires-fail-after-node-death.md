# Released libraries' acquires failed after their node's death

- **Found by** an independent model-run test (`cases/clients/old-acquires-fail-after-node-death`). [The fix of late acquires](late-acquire.md) had caused it.
- **Showed:** of 1,000 acquires that were under way, 684 to 1,000 failed, with the libraries of 0.3.0 and 0.4.0.
- **Cause:** those date no request, so their node gives each its latest renewal. Past 256 cancels the floor was then the present, and the next requests were refused with `ask_again`, which they do not know.
- **Fix:** an undated acquire that the floor stops is answered as unknown. Every client cancels such a one and asks again. A create is still refused, since no library repeats it.
- **Rejected:** giving it a later date at the node. A cancelled acquire that had waited in a paused node would get one too.
- **Cost:** none.
- **Test:** `TestAnUndatedAcquireIsNotRefusedForItsSessionsCancels`, which failed without the fix, and the case.
