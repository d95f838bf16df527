# A panic in a read of a cell ended the node

- **Found by** the developers, as the like of [a search that did](spread-search-kills-nodes.md). No read is known that panics.
- **Cause:** reads run in their replica's goroutine, with nothing to contain them. A caller that tried each voter in turn would have ended them all.
- **Fix:** a query or subscription whose read of the state panics is refused, and the node logs the stack, once a minute at most. Reads change no replicated state. A panic in a command still ends the node, and any panic fails a simulation.
- **Why a refusal:** an answer with an error code could pass for an empty one with a caller that expects none.
- **At the node that is asked** a panic in `node/reads` at first still ended it. Now each call and each of its goroutines is contained, and gives back its memory. A tap that panics refuses its watchers, and moves its head last, so that they skip nothing.
- **Limit:** gRPC encodes a call's last answer outside all that, and a keeper reads its archive outside it too.
- **Cost:** one deferred call for each read.
- **Tests:** `TestAPanicInAReadCostsOnlyThatRequest`, `TestAPanicAtTheNodeThatIsAskedCostsOnlyThatRead`.
