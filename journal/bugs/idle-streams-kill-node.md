# Memory was taken before it was charged

**Found by** an independent model-run test (`cases/clients/idle-streams-kill-node`). Five more cases have the same cause, and point here.

**Showed:** an agent, which may not use the ownership API at all, opened 48,000 idle streams and took a node of 256 MB to 524 MiB.

**Cause:** only a request's bytes were metered, and only while they arrived. Calls, headers, decoded messages, what gRPC buffers for a stream that is not being read, and
unsent answers were free. Each connection or request also had a free allowance, of which there could be thousands.

**Fix:** `internal/node/inflow` is now the one door. It checks the role as the headers are read, and charges all of those to the caller's identity and connection.
gRPC reveals nothing of its buffers, so the meter follows the HTTP/2 frame headers above TLS. An estimate from a connection's total, as before, cannot tell what a waiting stream has buffered.
Bytes arrive unasked, so at their limit whoever holds most yields; everything else is asked for first. The only allowance left is 80 KiB of calls for each connection.

**Cost:** a node of 256 MB serves about 1,300 open calls of one connection, or some 500 Go sessions of one identity; the limit grows with memory. Each message of over 64 bytes is read once more to weigh it.
On a small node a stream's window is 1 MiB, and over HTTP/2 a connection's is 64 KiB, which slows large uploads from afar.

The one limit for calls and messages was a mistake: it [blocked writes](idle-sessions-block-writes.md) and [cost leases](node-death-evicts-sessions.md). Those pages have the present limits.

**Tests:** `TestIdleStreamsAreSharedByIdentity`, `TestWhatWaitsUnreadOnStreamsIsCharged`, `TestRequestIsChargedUntilItsHandlerReturns`, `TestUnreadAnswersAreCharged`.

**Under a real cap:** with the floods of all six cases at once, a node in a cgroup of 256 MiB peaked at 170 MiB, and another identity's lease held.
900 connections that wrote to a dead cell and read nothing took it to 214 MiB. One further flood [killed it](unread-grants-kill-node.md), and was fixed.
