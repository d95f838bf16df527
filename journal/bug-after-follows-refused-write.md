# A write with `after` followed one that was refused

- **Found by** an independent model-run test (`cases/history/after-follows-refused-write`).
- **Showed:** it applied although the write before it had failed its version check.
- **Cause:** a refused write uses up its sequence, which was all that `after` looked at. The Go client relies on that, since each of its writes stands alone.
- **Fix:** a lease remembers its last refused sequence, also across a move, and a write that comes after that one is refused. The Go client opts out with `independent`. An earlier attempt only reworded the schema, which was no fix.
- **Cost:** 8 bytes for each record. A Go program that was built with 0.4.0 has the writes refused that it had pipelined behind a refused one.
- **Test:** `TestAWriteThatDependsOnARefusedOneIsRefused` in `internal/core/lease`, and the case.
