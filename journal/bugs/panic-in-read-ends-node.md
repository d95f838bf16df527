# A panic in a read of a cell ended the node

- **Found by** the developers, as the like of [a search that did](spread-search-kills-nodes.md). No read is known that panics.
- **Cause:** reads run in their replica's goroutine, with nothing to contain them. A caller that tried each voter in turn would have ended them all.
- **Fix:** a query or subscription whose read of the state panics is refused, and the node logs the stack, once a minute at most. Reads change no replicated state. A panic in a command still ends the node, and any panic fails a simulation.
- **Why a refusal:** an answer with an error code could pass for an empty one with a caller that expects none.
- **Limit:** a panic in `node/reads`, at the node that a client asks, still ends that node. None is known. Its goroutines share locks and budgets, which a recovery could leave held.
- **Cost:** one deferred call for each read.
- **Test:** `TestAPanicInAReadCostsOnlyThatRequest`.
