# A write with `after` followed one that was refused

- **Found by** an independent model-run test (`cases/history/after-follows-refused-write`).
- **Showed:** it applied although the write before it had failed its version check.
- **Cause:** a refused write uses up its sequence, which was all that `after` looked at. The Go client relies on that, since each of its writes stands alone.
- **Fix:** a lease remembers its last refused sequence, also across a move, and a write that comes after that one is refused.
- **On `Operate`** (`cases/history/after-on-operate-follows-refused-write`) released Go libraries send what a raw caller would, and want the opposite outcome. So the cell applies nothing and leaves the sequence unused, and the node answers a first attempt "unknown".
  Those libraries retry without `after`, since that write has been answered, and the retry applies. A caller that repeats `after`, or has no request ID to retry with, is refused. Today's library says `independent_writes`, and skips all this.
- **Failed attempts:** one only reworded the schema. The next refused such writes on `Operate` too, with a field to opt out. An independent model-run test then saw 0.4.0's client have 5,077 writes refused in one run, against 5.
  A third left `Operate` as it was, in the belief that a raw caller would be told "unknown" for ever. The `retry` field is what ends that.
- **Cost:** 8 bytes for each record. A raw write two places behind the refused one waits 3 s for its own refusal. Released libraries lose a few round trips each time.
  With 8 leases, 200 writes a second on each, and 40 ms between regions, 0.3.0's and 0.4.0's failed no other write while 1% were refused, and took up to 0.7 s for one. At 10%, 0.4.0's had 61% refused or unknown. Today's took 0.07 s.
- **Test:** `TestAWriteThatDependsOnARefusedOneIsRefused` in `internal/core/lease`, `TestOnOperateAWriteFollowsARefusedOneOnlyIfItsCallerSaysSo` in `internal/node/gateway`, and the cases.
