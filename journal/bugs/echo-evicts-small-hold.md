# `hold` lost its record after one small write was late

- **Found by** an independent model-run test (`cases/failover/echo-evicts-small-hold`).
- **Showed:** on a link that drops large packets, every `kestrel put` of 5 bytes passed. One was late because the cell's leader hung. Programs were then killed after 10 to 14 s, or could not release.
- **Cause:** [the echo that follows a late put](hold-cannot-write-to-its-node.md) had 2 KiB whatever the write's size, and jammed the session's own connection.
- **Fix:** the echo is no larger than the write, and takes a new connection, as the put did.
- **Cost:** a handshake for each such echo.
- **Test:** `TestASmallOutsideWriteThatIsLateShowsNoStall`.
