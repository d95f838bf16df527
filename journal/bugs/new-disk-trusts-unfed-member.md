# A node with a new disk trusted a member that had told it nothing

- **Found by** an independent model-run test (`search/new-disk-trusts-unfed-member`), and the developers (`search/new-disk-trusts-restarted-member`).
- **Showed:** 74 of 121 answers lacked five cut-off hosts with no flag, while the node's porter was cut from the members. 74 of 112 did while the one member in reach had restarted too.
- **Cause:** [any message of a member](new-disk-trusts-any-neighbour.md) ended the wait. But a member sent its copy of the roll only once the site's batch had reached it, and it may have none.
- **Fix:** the node asks each usual member for its copies, and only the answer, which has them all, counts. A roll that was begun on an empty disk needs every member's answer, and says so on disk until it has had them.
- **Cost:** a connection to each of those members at a restart. While one is down, a site that starts with no roll is flagged until `kestrel report --forget-silent`. That member's own site flags the region's answers anyway.
- **Test:** the cases, and `internal/lab/searchsim/recall_test.go`.

The first draft of the case passed: it cut the porter while that still had the site's last batch, and so gave the roll to a stand-in.

**What is left:** a disk that was put back to an older state looks current, so one member's answer is enough for it. To wait for all would flag every site that restarts while a member is down.
