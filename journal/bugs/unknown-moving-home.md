# Leases of a moving home that a restore had left out stayed in doubt

- **Found by** an independent model-run test, from the code.
- **Showed:** a session that named a moving home which no longer existed never got `MOVED`, so that home's leases were never lost, and its waits never ended.
- **Cause:** the node forgot the move without telling the client (`node/gateway/moves.go`), even if only its cached maps lacked the home.
- **Fix:** once the root has said that there is no such home, the node ends the move at any cell, which repeats nothing. Clients of every release then drop the leases and ask again. While the root is silent it goes on looking.
- **Cost:** one attachment, which ends when it has been idle for a minute.
- **Test:** `TestTheMoveOfAHomeThatDoesNotExistEnds` in `internal/node/gateway`.
