# A node that is cut off says that a new home does not exist, which ends feeds

- **Found by** an independent model-run test (`cases/restore/cut-node-denies-new-home`).
- **Shows:** a home is added and written while one site is cut off. A feed of it, whose node restarts, tries that site next and exits 2 with "unknown home", though its third address is healthy. `kestrel get` exits 2 as well, and does not ask its second address. 3 runs of 3.
- **Breaks:** feeds [resume by themselves](../../docs/feed.md), and reads ask the next address. `INVALID` is for a request that can never succeed.
- **Cause:** `ResolveHome` in `internal/net/mapcache/client.go` gives `ErrUnknownHome` with `ErrNoRoot` when only its cached maps speak, and `failure.Of` makes that `INVALID`, which every library takes as final. Only a session's release and cancel are refused instead (`simple` in `internal/node/gateway/operations.go`).
- **By reading,** watches, puts and acquires get the same answer, so `leader.Run` and `hold --wait` end where they should wait.
- **Fix:** only the root's answer makes a home unknown. Without it the request is refused, so the exceptions for releases, cancels and moves are gone.
- **Cost:** while the root is out of reach, a mistyped home is refused, and not called invalid.
- **Test:** `TestOnlyTheRootCallsAHomeUnknown`. `TestANodeThatMayHaveMissedAHomeLetsASessionAskAgainToLeaveIt` now demands the refusal without a session too, and so does `TestRecordsNeedNoParent`.
