# Keys for datagrams

## The problem

A renewal keeps a lease alive, so a forged or replayed one could keep a dead owner's records from
moving. Renewals must not wait behind a lost TCP segment, and must flow the moment a partition heals:
a handshake at 250 ms takes more than a third of the TTL.

## Options

Only the last was built. The others fail on a requirement, not on a figure.

| Option | Why not |
|---|---|
| One key for the cluster | Any node could speak as any other, and revoking one means re-keying all |
| Keys derived from the certificates, with no handshake | Nothing in them changes at a restart, so stopping replay needs clocks or a counter on disk, and a disk may be old |
| DTLS or QUIC datagrams | A second TLS stack. QUIC also puts datagrams under congestion control and ends idle connections, so a healed partition starts with a handshake |
| **A key exported from a TLS handshake, kept after it closes** | |

The key exists only in the memory of two processes. So counters start at zero, a window of 1,024
stops replays, and nothing recorded before a restart opens after it.

## After a restart

The sender cannot know that the receiver has lost the key. An unauthenticated "unknown key" reply would
cost half a round trip more and could be reflected at strangers. Instead each packet names its sender,
and a receiver that lacks the key dials that site at the topology's address. A forger gains only a
handshake between two real nodes: one if they have no key, and otherwise at most 20 a second for each node.

The dialler must not use a key before the other side has it, which it learns only after three round
trips. So the newest 16 waiting datagrams ride the TLS connection itself.

Measured at 250 ms on the test network, 21 times each:

| Case | First datagram arrives after |
|---|---|
| No key yet | 628 to 631 ms (2.5 round trips) |
| The receiver restarted, and says nothing first | 878 to 881 ms (3.5 round trips) |

After a partition of any length the old key simply works. A restarted node that speaks first is the
first case, and `Keep` on the datagram lane takes even that off a failover's path.
