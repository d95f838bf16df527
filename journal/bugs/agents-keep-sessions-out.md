# Surplus agents kept a hung node's sessions out of its neighbours

- **Found by** an independent model-run test (`cases/clients/agents-keep-sessions-out` and `hang-after-restart-evicts`).
- **Showed:** at nodes that were nearly full, one hung and lost 6 to 36 of its 60 leases. Just after a neighbour's restart it lost 2 to 4.
- **Causes,** from a log of every connection that was closed:
  - Agents without a seat dialled 500 times a second. A stranger that found the lobby full was closed, so they won most of its places.
  - An agent took the seat of a controller's connection that had just come, and only eight such could stand.
  - A session that had left a node kept a held connection there for 14 s, to hear of operations that were under way.
- **Fix:** while handshakes are ending, strangers wait in the kernel's queue, in order. A controller's new connection has its 250 ms before an agent can displace it,
  and up to a quarter of the seats are taken from agents for those that stand. A parting guest says so, and is not held.
- **Not enough:** the cases then still lost up to four leases in half of their runs. A moving session [tried its hung node](three-hung-nodes-evict.md) when no other was connected at once. With that fixed too, each passed twice.
- **Cost:** at the limit a new connection waits for those before it. More agents lose their connections during a neighbour's failure.
- **Tests:** `TestControllersThatArriveTogetherLastUntilTheyAreHeld` and `TestAStrangerWaitsForThoseBeforeIt`, which failed without the fix, and the cases.
