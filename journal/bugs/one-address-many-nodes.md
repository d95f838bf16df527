# One address that leads to several nodes gave no lease

## The problem

A Go client makes two connections to an address, so that renewals never wait behind data, and took both to reach one node. With HAProxy 2.6 or nginx 1.22 taking
turns between two nodes, 0 of 8 `hold`s got a lease through each. The error was only "outcome unknown".

## Options

| Option | Verdict |
|---|---|
| Always one connection | Every renewal would wait behind large writes, also with no balancer |
| Act on "no such session" | It misses a client whose data connection alone is made again: the old node still knows the session |
| Dial again until both meet | Not built. Among other clients' connections, nothing bounds the tries |
| Renew as a guest of the second node | Not built. The session would depend on two nodes |
| **Nodes name themselves in a header; on a mismatch, renewals use the data connection** | Chosen. It takes one more opening, and changes nothing for a direct address |

## Result

Through each balancer 8 of 8 were granted. None was in doubt or lost when one node was killed and came back, or when the other then stopped (one run).
A Python session over HTTP kept its lease for 15 s through HAProxy, before and after; its queued acquires were not tried.

Such a client's renewals share the connection for the rest of its life, so the manual advises affinity. A proxy that balances single gRPC calls still does not work.
