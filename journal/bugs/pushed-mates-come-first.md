# Part of a bundle reached the program before the rest

- **Found by** the developers.
- **Showed:** an heir that had queued for one record of a bundle was told `Granted` and `Doubt` for the others, while that one was still missing from `Mates`.
- **Cause:** the answer to an acquire is hidden until the cell has confirmed a renewal. What was pushed with it was not.
- **Fix:** the Go client hides the pushed records with the answer, and gives them back if the request is withdrawn.
- **Cost:** none.
- **Test:** `TestWhatIsPushedWithAnAnswerWaitsForIt` in `client`.
