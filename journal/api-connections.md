# Clients' connections: noticing silence, and bounding requests

## gRPC's keep-alive reads the wall clock

A drill that stepped real clocks failed one search with "keepalive ping failed to receive ACK". gRPC 1.86 stamps each
read with `UnixNano` and counts it only if the stamp is above the last. After a step back, no read counts, so it pings,
ignores the answer and closes. The server's loop is the same, with 60 s in place of 15 s. Its idle timer also reads the
wall clock, but acts only on a connection with no call. Our own code, Raft and the Python client compare no wall clocks.
TLS does, for expiry alone: certificates are valid from 1970.

| Option | Verdict |
|---|---|
| TCP keep-alive | Free, but a frozen node's kernel answers it |
| A heartbeat in every stream | Wakes the node for each watch, and each new stream would need one |
| Writing HTTP/2 pings under gRPC | Its writer flushes in the middle of frames, so we would have to parse them |
| A monotonic stamp on each read, and a health call after 10 s of silence | **Chosen** for the client |

The timer fires as often as gRPC's did: once in 10 s while calls are in progress, and never otherwise. A probe needs a
stream, which a ping does not, so its 5 s start only once it has one. Otherwise 4,096 quiet watches would end their own
connection.

A server cannot call its client. It has TCP keep-alive and a user timeout of a minute, and no timer. What it lost: a
frozen client on a live machine now keeps its watches until its buffers fill. Its leases never depended on the connection.

## A request is whole before a handler sees it

| Option | Verdict |
|---|---|
| Refuse at the header (`InTapHandle`) | A flood's headers all come before its data, and carry no size |
| A small stream window, and a few readers at a time | The window is the same for all streams, and `Operate` needs a large one |
| Count in gRPC's buffer pool | It knows no stream, misses small frames, and gRPC does not return every buffer |
| Charge a connection with all it has read since its oldest unfinished request began | **Chosen**: never too little, and nothing to leak. About 250 ns a call |

The first version began to count when the handler started. A test with 8 MiB requests saw too little, because the reader
can be a whole window ahead of a goroutine that has not run yet. The count now starts at the header.

The refusal must carry `REFUSED`, but gRPC answers a cancelled receive with its own status. So the meter calls `WriteStatus`
on gRPC's stream, an exported method of an internal type. An upgrade that removes it fails every test that starts a node.

One run each, against a one-node development cluster on a busy machine: 1,000 puts of 1 MiB at once on one connection,
then a batch of seven million empty mutations.

| | Peak resident | Flood answered in | Acknowledged |
|---|---|---|---|
| Before | 2,740 MB | 2.8 s | 136 |
| After | 237 MB | 0.33 s | 4 |

The cost is in the last column. The meter does not know which request holds what, so it keeps only as many as could not
hold half the charge. Writes through a session use `Operate`, which slows the sender instead.

A stream with many requests cannot be charged that way: it may wait for hours while its connection carries other calls. So the
meter reads its messages itself, in pieces of 64 KiB, through two more methods of gRPC's stream. Streams have a limit of their
own, or a flood of puts would end the sessions' streams.

Unread JSON answers now count in the same 256 MiB as gRPC's, for as long as the write blocks.
