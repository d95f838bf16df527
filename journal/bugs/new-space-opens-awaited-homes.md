# A new key space opened homes that awaited their restore

- **Found by** an independent model-run test (`cases/restore/new-space-opens-awaited-homes`).
- **Showed:** after the restore of one cell's salvage into a new cluster, a repeated `admin add-space` created the space's other homes, open and empty. A saved record was granted blank, and the backup's restore was then refused.
- **Cause:** the root refused new homes only until the first restore began, although it went on awaiting the rest. A whole backup also ended that wait as its restore began, 12 s before the old leases had run out, and `open-home` did not wait for them either.
- **Fix:** `add-home`, `add-space` and `apply` create homes through one function, which refuses while the cluster awaits a restore. A restore ends that state only after its 12 s.
  Until some home has been filled, `open-home` and `open-home --unlisted` are refused for 12 s from the first time that a node is asked.
- **Rejected:** a wider check in the root's state machine, which would change what entries in existing logs do.
- **Cost:** such a cluster takes no new site or home before a whole backup or `open-home --unlisted`. One more commit to the root for each restore.
- **The case** at first expected a grant to a `hold` that had been refused, so its control failed too. It now starts another after such a refusal.
- **Tests:** `TestAFileThatMayLackHomesDoesNotEndTheWaitForThem`, `TestNoHomeOpensWhileARestoreWaitsForTheOldLeases`, `TestApplyAddsNoHomeThatARestoreMayBring`.
