# Another local user could own the marks

- **Found by** an independent model-run test (`cases/assumptions/other-user-owns-marks`).
- **Showed:** a user who made the folder in `/dev/shm` first kept the node from starting, or killed it by emptying a mapped mark. By the code, they could also forge one.
- **Cause:** a folder of any owner and mode was accepted.
- **Fix:** whenever a mark is opened or removed, its folder and that folder's parent must be the node's or root's, and closed to others. Otherwise the node does without marks.
- **Cost:** under such a squatter each restart counts as a reboot. The log says so, and `mark_dir` can name another place.
- **Test:** `TestAMarkThatOthersCanChangeIsNotUsed` in `internal/disk/store`.
