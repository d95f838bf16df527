# A node built with cgo was killed at its memory limit

- **Found by** the developers.
- **Showed:** the drill `memory-cap` lost a cell's leader three times on a busy machine. Since readiness [includes having caught up](ready-while-far-behind.md), the drill goes on while two followers copy 300 MB under writes.
- **Cause:** Go held under 100 MB of a node's 180 MB. With cgo, Pebble takes its blocks from the C library, outside Go's limit, and glibc raises its threshold for mapping them until each thread's arena keeps those that were freed.
  Our first guess was the log that a leader reads back from disk; heap profiles put that at 11 MB. Release builds have no cgo.
- **Fix:** the node fixes that threshold as it executes itself again. In two drills on three cores each, the largest node then had 152 MB of anonymous memory, against 214 MB before (two drills sharing three cores, sampled until the followers restarted).
  Both of those drills then failed in another way, beside other work on the same cores: the far follower had not caught up after 3 minutes. On seven cores it took one, and the drill passed.
- **Cost:** large blocks are mapped afresh each time. Not measured.
- **Test:** the drill `memory-cap`, which failed in one of two runs without the fix.
