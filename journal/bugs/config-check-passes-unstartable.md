# `config check` passed nodes that could not start

- **Found by** an independent model-run test (`cases/user/config-check-passes-unstartable`).
- **Showed:** it said OK to a port of 74000, a mistyped cluster ID, and a founding file that was missing or cut short.
- **Cause:** it never opened the founding file, which names the cluster, and `listen` was only split into host and port.
- **Fix:** it reads that file as the node does, and `listen` is parsed like the topology's addresses.
- **Cost:** none.
- **Test:** `TestConfigCheckOpensTheFoundingFile` in `internal/cli`, and `TestErrorsNameTheCause` in `internal/config`.
