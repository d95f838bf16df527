# An orderly restart failed the writes of `hold`'s program

- **Found by** an independent model-run test (`cases/upkeep/restart-fails-held-programs-writes`).
- **Showed:** `hold` moved to a neighbour and kept its lease, but each `kestrel put` of its program was refused until the node was back.
- **Cause:** the program knew only `hold`'s own address.
- **Fix:** on Linux, a put, delete or handoff under `hold` asks it where its session is, over the socket that already tells it of writes.
- **Cost:** one local exchange for each write, which takes 0.2 s if `hold` is paused. With no node at all such a write is refused after 8 s, not 4.
- **Test:** `TestAHeldProgramsWritesFollowItsSession`.

To add the neighbours to `KESTREL_ADDR` would have broken programs that take it for one address.
