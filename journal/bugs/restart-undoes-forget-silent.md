# A restart undid `--forget-silent`

- **Found by** an independent model-run test (`search/restart-undoes-forget-silent`).
- **Showed:** after the command and a prompt SIGTERM, the hosts flagged their site again.
- **Cause:** the roll on disk is that of the last batch, and only reports were noted as changes.
- **Fix:** the forgotten hosts are noted as retirements before the call is answered.
- **Cost:** one unsynced append.
- **Test:** `TestAnOperatorsWordOutlastsACrash`.
