# A restart after a full disk flagged the site for good

- **Found by** an independent model-run test (`search/full-disk-invents-lost-host`, `search/full-disk-revives-retired-host`).
- **Showed:** 20 of 20 answers were flagged for a lost host, though every host was reporting or had retired.
- **Cause:** the [marks of a full disk](full-disk-forgets-cut-hosts.md) had no stamps, so nothing could overrule them. A retirement left its host's mark. Lost hosts that returned counted as new, and fifty overflowed into the host with no ID.
- **Fix:** a mark's name is now a whole change, with its stamp, and the next run treats it as any other. A retirement replaces its host's mark. One mark stands for all returns of hosts that the disk already lists.
  The host with no ID has the stamp of the last arrival that it stands for, so a member's copy that has seen that replaces it by the names.
  After a failed write the file takes no more until it is rewritten: a change behind a torn one could not be read.
- **Cost:** a node that starts with changes on disk rewrites their file, with two syncs.
- **Test:** the cases, and the first three tests of `internal/node/search/disk_test.go`.

**What is left** only flags: over 32 hosts join or retire on a full disk, and the members restart with the node.
