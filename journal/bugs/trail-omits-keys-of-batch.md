# The audit trail omitted most keys of a batch

- **Found by** an independent model-run test (`cases/feeds/trail-omits-keys-of-batch`).
- **Showed:** an operator wrote 60 records in one batch, and 40 were in no line.
- **Cause:** an action was cut at 1,024 characters, in silence. So were the changes of a large `admin apply`. A creation's further keys and a release's bundle were never named.
- **Fix:** a long text goes on in numbered parts, which are cut between items. Only a denial is still cut, and then ends with three dots.
- **Cost:** a batch can take up to 256 lines.
- **Test:** `TestALongActionLosesNoItem`.
