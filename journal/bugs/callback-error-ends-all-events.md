# One error in a callback ended all events

- **Found by** an independent model-run test (`cases/runtimes/callback-error-ends-all-events`).
- **Showed:** after notify had raised `CancelledError`, or a listener a checked exception, the program never heard of its loss.
- **Cause:** the delivering thread caught only ordinary exceptions.
- **Fix:** it catches all, under [the rule for the libraries' threads](../threads-of-the-libraries.md).
- **Cost:** none found.
- **Test:** the scenarios "notify throws" and "notify and the log throw".
