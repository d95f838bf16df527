# A large write over narrow links between voters stops the cell, and evicts its writer

- **Found by** an independent model-run test, as a lead, and repeated by the developers (`cases/failover/narrow-voters-evict-writer`, expected to fail).
- **Shows:** with uplinks of 4 Mbit/s, one write of 1 MB cost its writer the lease in 2 of 2 runs. With 10 Mbit/s and four such writes, the cell changed leaders two or three times, and a small write waited for up to 12 s.
- **Cause,** from the logs and by reading: the log's probes wait behind the appends, so the leader takes its connections for clogged and gives way. The next one has as much to send.
- **Open.** We tried counting the kernel's bytes as proof, as [a node does for its writes](large-write-evicts-site.md), and giving such a leader 10 s: `experiments/full-links-keep-leader.patch`.
  The leader then changed twice in the first 25 s or so, but the writer was still evicted in 1 run of 3. The write takes 8.4 s to reach four voters, and its session's touches are behind it in the log.
  The patch would also keep a narrow leader in place beside wide ones, so we left it out. To send a large entry first to the nearest majority would halve the time, and was not tried. A fleet needs 100 Mbit/s.
- **Not repeated:** another lead, of an heir that was evicted while it inherited 12 MB over 8 Mbit/s. It kept its leases in one run at that rate, and in one at half of it.
