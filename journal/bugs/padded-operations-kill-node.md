# A small operation kept its large message

**Found by** an independent model-run test (`cases/clients/padded-operations-kill-node`).

**Showed:** 40 messages, each with one byte for a dead cell and 15 MB of an invalid write, took a node of 256 MB to 611 MiB.

**Cause:** a stream's message was decoded in place, and an operation was charged only its own size.

**Fix:** operations are decoded into memory of their own. The message, and what a stream may have in progress outside the pool of writes, are charged under [the one rule](idle-streams-kill-node.md).

**Cost:** two more allocations for each write.

**Test:** `TestSmallOperationDoesNotKeepItsMessage`.
