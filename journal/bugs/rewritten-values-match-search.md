# The agent took a file that was being rewritten for one with no values

- **Found by** an independent model-run test (`cases/clients/rewritten-values-match-search`).
- **Showed:** while `probe > values.yaml` ran, 38% of searches found free GPUs on a host whose file only ever said 0.
- **Cause:** our fix of [quoted values](values-file-ignores-quotes.md) also let an empty file pass, which we had thought harmless.
- **Fix:** an empty file is an error again, and the host is not reported meanwhile. `{}` says that there are no values.
- **Cost:** none.
- **Test:** `TestAValuesFileThatSaysNothingSoundIsAnError` in `internal/cli`.
