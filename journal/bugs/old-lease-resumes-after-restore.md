# A lease of the old cluster resumed after a restore

- **Found by** an independent model-run test (`cases/restore/old-lease-resumes-after-restore`).
- **Showed:** 1 or 2 of 30 running standbys believed in an old lease beside its new owner. A Python session could acquire nothing (`python-dead-after-restore`), and a watch skipped changes (`watch-resumes-in-new-history`).
- **Cause:** an attachment was named by cell and log index, and both start again in a new cluster.
- **Fix:** a node gives clients each cell's number with the cluster's incarnation in its upper half, and answers a cursor of another incarnation with "ended". That cures clients of every release. A cluster that was founded before 0.5.0 keeps its plain numbers, so that leases outlive the upgrade. A watch names the incarnation when it resumes, and a home that is added after a restore starts its revisions at the generation's floor.
- **Not taken:** a field in `OpenSession`, which old libraries and HTTP clients would ignore.
- **Cost:** a new node opens no session and starts no watch until it has learnt the incarnation, from the root's map or from any peer. A watch from revision 0 of a home that was added after a restore is `COMPACTED`.
- **Test:** `TestClientsThatOutliveTheirCluster` in `internal/server`; `TestAHomeThatIsAddedAfterARestoreRepeatsNoRevision` in `internal/core/lease`.
