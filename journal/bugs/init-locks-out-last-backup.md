# `init --for-restore` locked the operator out of the last backup

- **Found by** an independent model-run test (`cases/restore/init-locks-out-last-backup`).
- **Showed:** the manual's way out of a lost root failed at its second step: every old node was refused as revoked.
- **Cause:** `init` revokes the old nodes and gives the operator the list, which clients [now heed](client-trusts-revoked-node.md).
- **Fix:** `init` keeps the operator's identity, as it was, with the old cluster's other files, and prints where. The manual's step names it, and so does the case.
- **Not taken:** letting `backup` accept such nodes. A stolen key of the old cluster could then feed every later backup.
- **A bug of the fix:** a second `init` named only a copy that had the revocations already (`cases/restore/repeated-init-names-wrong-identity`, by an independent model-run test). It now names each former cluster's.
- **Cost:** that step needs `--identity`.
- **Test:** `TestAFormerClustersOperatorStillTrustsItsNodes` in `internal/config/provision`.
