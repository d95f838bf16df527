# A write with `after` followed one that was refused

- **Found by** an independent model-run test (`cases/history/after-follows-refused-write`).
- **Showed:** it applied although the write before it had failed its version check.
- **Cause:** a refused write uses up its sequence, which was all that `after` looked at. The Go client relies on that, since each of its writes stands alone.
- **Fix:** a lease remembers its last refused sequence, also across a move, and a write that comes after that one is refused. That holds for `Batch` calls. On `Operate` each write still stands alone, and the schema now says so: released Go libraries send there what a raw caller would, and rely on it.
- **Failed attempts:** one only reworded the schema. The next applied the rule on `Operate` too, with a field to opt out. An independent model-run test then saw 0.4.0's client have 5,077 writes refused in one run, against 5.
- **Open** on `Operate` (`cases/history/after-on-operate-follows-refused-write`). The two callers send the same message and want opposite outcomes, so no rule at the node serves both. Answering "unknown" would make released libraries send the write again without `after`, but a raw caller that repeats it as the manual says would then never get an outcome.
- **Cost:** 8 bytes for each record.
- **Test:** `TestAWriteThatDependsOnARefusedOneIsRefused` in `internal/core/lease`, and the case.
