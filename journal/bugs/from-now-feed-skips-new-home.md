# A feed from now drops the first changes of a home that is added later

- **Found by** an independent model-run test (`cases/restore/from-now-feed-skips-new-home`, expected to fail).
- **Shows:** a feed of all homes starts with `--from-now` while some cell has no majority. Its node restarts, and meanwhile a home is added and written. The feed gives that home an empty `synced` and reaches `behind=0`, and the acknowledged write never comes. 3 runs of 3.
- **Breaks:** a [feed](../../docs/feed.md) gives every change and takes up new homes. `FromNow` skips only "the homes that exist now".
- **Cause:** `deliver` in `client/feed.go` clears `FromNow` only at a status with no home behind. Until then each reconnection asks anew for "now", for every home that the cursor lacks. `_feed` in `python/kestrel/client.py` does the same.
- **By reading,** a home that the feed's node cannot reach at the start also begins only when it can, and so skips what others wrote to it meanwhile.
- **Open.** Suggested fix: have the first status say how many homes the root had, and send that back on a reconnection, so that later homes get their snapshots. More simply, clear `FromNow` once a stream has answered, at the price of snapshots that nobody asked for.
