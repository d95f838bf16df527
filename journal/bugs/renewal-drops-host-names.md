# A renewal dropped a node's further names

**Found by** an independent model-run test (`cases/user/renewal-drops-host-names`).

**Showed:** after `cert issue node/nyc`, clients that used a name given earlier with `--host` could not connect.

**Cause:** the command ignored the certificate that it replaced. So did the creation of a cluster for a restore.

**Fix:** both carry the names over, and the command prints them. **Cost:** a former name stays until `--drop-host` removes it.

**Test:** `TestLaterCertificatesKeepWhatWasChosen`.
