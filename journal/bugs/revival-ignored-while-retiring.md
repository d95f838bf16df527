# A revival reported success while the retirement went on

- **Found by** an independent model-run test (`cases/fleet/revival-ignored-while-retiring`).
- **Showed:** `admin apply --revive SITE` exited 0 for a site that was still being retired. The site then left, and its owner lost its record.
- **Cause:** `--revive` only lifted the refusal of names that were gone. For any other name it did nothing.
- **Fix:** it refuses a site or region that is being retired, and a name that the file lacks. For a site it names `admin drain --undo`, which keeps it. A name in service passes, so the command can be repeated.
- **Cost:** none.
- **Test:** `TestARevivalThatWouldDoNothingIsRefused`.
