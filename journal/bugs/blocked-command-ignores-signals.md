# A blocked command ignored SIGINT and SIGTERM

- **Found by** an independent model-run test (`cases/runtimes/blocked-command-ignores-signals`).
- **Showed:** `put --file -` with a stalled pipe, and an agent with a hung values file, still ran 15 s after both signals.
- **Cause:** the command line catches both for good, and those reads ignored its context.
- **Fix:** both give up their reads. Any other command that is signalled a second time exits 12 s after the first signal, which leaves an orderly stop its time.
- **Cost:** none found.
- **Test:** `TestAPutThatWaitsForItsInputCanBeStopped` and `TestOnlyALaterSignalEndsACommandThatDoesNotStop`.

A second signal does not end the process at once, since wrappers such as `timeout` send two.
