# A create was refused, and applied

- **Found by** an independent model-run test (`cases/history/refused-create-applies`).
- **Showed:** 100 of 100 creates that `Close` interrupted returned `ErrClosed`, and their records existed.
- **Cause:** each way out of an acquire chose its own kind of error.
- **Fix:** one flag says whether any request of the call may have applied, and one function makes the error. `Close` withdraws the session's acquires before it detaches.
- **Cost:** more calls end as `ErrUnknown`.
- **Test:** `TestClosingDoesNotRefuseACreationThatHasLeft` in `client`.
