# One identity's prefixes silenced a node's standbys

**Found by** an independent model-run test (`cases/clients/tenant-silences-standbys`).

**Showed:** beside 2,600 standbys with 7 kB of prefixes each, another identity's standby never became ready, and inherited nothing.

**Cause:** the node reported all standbys, each with its prefixes, in one message. Past 16 MiB that was dropped.

**Fix:** the report is split at 256 KiB, and has each run of equal prefixes once. The surveyor goes through each list once too.

**Cost:** one new field between nodes.

**Test:** `TestAReportFitsItsMessagesWhateverThePrefixes`.
