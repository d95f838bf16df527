# Connections between nodes

## The problem

A failover has about a second beyond detection, on links of up to 250 ms. A new connection costs
2.5 round trips before its first message arrives, so connections must exist beforehand, survive a
blip of a second, and come back quickly after a partition. TCP's defaults give only the second of these.

## Recovery after a partition

Two transports on the test network, 250 ms apart, with a message every 20 ms (the set-up of
`internal/net/transport/partition_test.go`). We cut the link for 21 lengths from 1 to 14 s and timed the
first arrival after it healed, once each, on a shared machine with Linux 7.3.

| Socket options | Least | Median | Most |
|---|---|---|---|
| TCP's own timers | 0.27 s | 2.66 s | 11.3 s |
| `TCP_USER_TIMEOUT` 4 s, `TCP_RTO_MAX_MS` 1 s, linear timeouts, and redialling | 0.24 s | 0.97 s | 1.74 s |

By default the wait doubles with each retransmission, so recovery takes up to as long as the
partition did. With the options, a cut under 4 s keeps the connection and loses nothing. A longer one
ends it, and 0.63 s of the recovery is the new handshake. The rest is the wait for the next SYN, which the
kernel repeats once a second; a second attempt, started when the first is overdue, fills part of that gap.

Why 4 s: at this distance the retransmissions that follow a blip of a second come at about 1.4 and,
if that one is lost too, 3.2 s on a kernel without `TCP_RTO_MAX_MS`. We turned kernel keep-alives off,
since under so short a timeout one lost probe ends a connection. A kept link sends a byte of padding instead.

## Both sides dial at once

A connection serves both directions, so that a reply needs no handshake. An incoming connection
can then mean two things. Either the dials crossed, and changing over would reorder messages; or the
peer has lost the old connection, and *not* changing over writes into a hole.

Our first rule was a guess about timing: if the peer has already greeted us on the current connection,
the new one is a replacement. We reasoned that a crossing dial's greeting is sent first and so
arrives first. It failed the ordering test in most runs, even on loopback, because the two greetings are
read by different goroutines. Now each greeting carries a stamp from a counter of the process, taken
under the link's lock. A lower stamp than the current connection's is a crossing; anything else, a
restart included, is a replacement. After a crossing each side keeps writing its own connection. That
costs a socket and needs no agreement.

## The hot path

`Send` appends to a queue and wakes the connection's writer, which packs whatever has gathered into
16 KiB TLS records and those into one `write` of up to 64 KiB. Go's TLS would make a system call
for each record. Buffers are borrowed for a batch, so an idle connection holds none. With 256 messages of 1 KiB
in flight, one there and back takes 4.5 µs on two cores (`BenchmarkEcho`).

## Handshakes take turns

Healthy controllers were evicted while their node, a relay held to 0.15 of a core, made its first 230 handshakes. All of them were ready
to run at once, and every datagram queued behind them in Go's scheduler.

We measured one transport under that limit, on one thread, echoing a datagram every 25 ms while it shook hands with 230 others on loopback. The
table has the worst echo of each run, in milliseconds.

| Design | It dials | It is dialled |
|---|---|---|
| All at once | 1,398, 1,260, 1,538 | 657, 934, 939 |
| One computes at a time, with a rest after every 2 ms | 237, 320, 344, 345, 356 | 65, 102, 72 |
| The same, and dials count as work | 97, 152, 76 | |

All 230 took 1.6 to 2.8 s in every design, and without the limit 0.16 to 0.29 s. A handshake gives up its turn whenever it waits for its peer.
A limit on whole handshakes would have let a few dark sites block all others.
