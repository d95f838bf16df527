# A replaced machine that booted again took its successor's answers

- **Found by** an independent model-run test (`cases/fleet/old-machine-evicts-owners`).
- **Showed:** 8 of 8 writes through the new machine failed, and in some runs its healthy owner lost its record.
- **Cause:** a node wrote to whichever process of a site had connected last. The new machine's connections stayed open, so it never dialled again.
- **Fix:** a site is the process that answers at its address. A newcomer is still believed at once, so a restart costs nothing. Word from an earlier process shows that two are alive, and the address is dialled.
  Every dial ousts the processes that it did not reach: their connections and keys go, and they are refused, with a warning, until a dial reaches them. The survivor is made to repeat its requests.
  Comparing source addresses would not do, because of NAT.
- **Cost:** each start of the old node takes a peer's messages until the new one next speaks to that peer, and for a handshake more. A peer that has never met the new machine believes the old one.
  While the old one runs, each peer that it calls shakes hands with the new one once a second.
- **Tests:** `rivals_test.go` in `internal/net/transport`.
