# A batch that a library had given up on overwrote a later, acknowledged put

- **Found by** an independent model-run test (`cases/sidecar/given-up-batch-overwrites-later-put`). No release had it.
- **Showed:** a sidecar with `--timeout 2s` paused for 3 s. A Python batch failed as unknown, the same thread's next put was acknowledged, and the record ended with the batch's value, in 7 of 10 tries.
- **Cause:** the libraries now give a call up by their own clock, even while it is still in the socket. The sidecar began a `put` as it read it, but a `write` in a goroutine, which the put could overtake.
- **Fix:** the sidecar begins a `write` before it reads the next request, through `Session.BeginWrite`. One with a delete may first have to wait until its session has left the record's queue.
  That keeps its turn, and is refused if a later write of one of its leases has started meanwhile.
- **Cost:** a connection's reader checks and copies each batch. One counter for each write, and that rare refusal.
- **Tests:** `TestProtocol/ordered-batch`, `TestABegunDeleteThatWaitsNeverFollowsALaterWrite`, and the case.
