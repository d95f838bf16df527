# An owner that can get no write through is unreachable

## The problem

Heartbeats passed where nothing useful did, and 0.3.0 then never failed over:

| Fault | 0.3.0 | Cause |
|---|---|---|
| A region can send but not hear | 17.7 s with four addresses | Each node gave up after 4 s, and the client took its session to the next, which started again |
| 2 s of delay, or 90% loss | Nobody could act for a minute | Renewals arrived, and their confirmations came too late to act on |
| A leader, or a region, loses TCP and keeps UDP | No grant in 60 s | Pulses and renewals are datagrams |

The first cause is the general one: the *node* judged whether its session deserved to live, and a session can change nodes.

## The rule

The judge is now the voter, which sees every node. A renewal is **proven** if its site has lately had *timely* answers from the cell and can get writes through to it.
A voter takes unproven renewals for 3.5 s after the last proven one, wherever they come from. After that it only echoes them, so that a site that has recovered can prove itself again.

"Can get writes through" costs nothing on a busy stream, whose replies show it. An idle node probes one leader in each region, since paths fail by site or region and
a probe for every cell would undo the [savings in packets](renewal-beat.md).

A leader probes its log's connections in the same way, and gives way after 3.5 s without a majority of them. While a cell has no leader that commits, nobody can get a write through,
so voters report no session that they still hear until there has been one for 3 s. Without that, the owners paid for their leader's fault.

| Fault | Now, to the next grant |
|---|---|
| Send but not hear, four addresses | 4.7 s |
| 2 s of delay | 4.7 s |
| A leader without TCP | 4.0 s |
| 90% loss | At most 13.0 s in ten runs |
| A TTL of 10 s, with a home's move, a reboot or a drain | 10.0 to 10.1 s, from 20 |

The first two have since become 6.4 and 6.9 s, to [spare busy fleets](neighbour-renewals.md#the-remedy-that-evicted).

## 90% loss took three tries

1. Probes alone: 17.7 s. Now and then one small probe gets through, and each bought the session 3.5 s more.
2. Distrust of a way that had just relapsed: 15.6 s at worst, and one more timer. Deleted.
3. **A write that has waited 3.9 s for its answer means that the way is cut**, whatever the probes say. That is the promise's own wording.

At 70% loss the independent check found the same mistake in the leader. Its probes passed now and then, so it stayed for 10 s, seemed able to commit, and answered its own region's inquiries, which kept
those sessions proven. It was then succeeded by its equally lossy neighbour. A leader now also counts as stalling when its log has not moved, its answers then prove nothing, and its region stands last in the next election.
That was not enough: one commit every few seconds kept it for 9 s. So pulses are now numbered, and a leader that loses over half of them to every majority gives way, whatever it commits.
We did not apply such a rule to owners. A full machine drops packets too, and its healthy controllers would be evicted.

## Paths that drop only large packets

The independent check then dropped packets of over 1,400 bytes into one region. A handshake's flights fit one small packet and so do probes, so each connection came up, looked healthy,
wedged at its first large message, and timed out 4 s later. Healthy owners were evicted again and again, and one grant took 18 s.

| Option | Verdict |
|---|---|
| Pad the probes | It would call the path cut, although it can carry everything |
| Always use a small segment size | Every healthy link pays, and packets are what small machines are short of |
| `TCP_MAXSEG` on the next dial | The peer may dial first. The kernel's own probing is a setting of the whole machine |
| **Send small packets for a while, once a connection has timed out and the peer has answered straight afterwards** | Chosen. `MSG_EOR` keeps the kernel from joining them, on whichever connection there is |

Our first sign also fitted a paused process, which reads all its timeouts as it wakes, and so shrank every packet of a region that had just returned. The timeout must now follow a large write by no more than 6 s.
A path too narrow for a handshake is simply cut, and the rule above applies.

The audit later evicted a healthy owner all the same, and did so again when we repeated its seed. The direct connection was back after 4.3 s, in small packets, but the stream had
moved to a proxy with the same hole and never returned. Its inquiries through the proxy, one every 400 ms, counted as pings of the leader, so the pause before a *direct* ping never ran out.
Three changes close that kind of fault, and each has a test that failed before:

- Only a direct ping counts as one, and a broken connection brings the next at once.
- A ping for a late stream is as large as its frames, up to a full packet. Small pings had chosen the nearest proxy, hole or not, and each wrong choice cost about 1.7 s.
- The log's probes fill a packet, and go on busy connections too. A leader behind the hole could commit, since acknowledgements are small, and so kept its place while no owner could write.

That is the padding we had turned down. We first padded only to 1 KiB, the size that the transport falls back to, and the seed passed. The independent check then lost two healthy owners to a hole of
1,400 bytes, because the fall-back took 9 s: Linux restarts a connection's timer while small packets pass. The transport now times the gap itself (`ba56c04`), and with a full probe the leader no longer depends on that.

A leader whose large packets did not get *out* kept its place for 8 to 13 s, because each new connection passed a few small acknowledgements. Only a probe now ends a clog (`c15f551`), and in one run the next leader came
after 4.5 s. That run still failed: an owner at the old leader's site believed in its leases for 16.5 s, and no voter reported it. We have not found why.

## A session's first renewal

A new attachment cannot be proven, and its first renewal may need handshakes that take seconds on a busy machine. It gets 3 s more, once. That is why a record handed over just before its region goes dark can take 5 or 6 s to move. We tried 2 s, and in each of four runs on 1,000 machines one or two healthy sessions expired in a cell that they had just joined, apparently never heard. We guessed that the node began to renew only once it had dialled the cell, but a test showed that it begins at once. The cause is not known. A move no longer restarts a long TTL:
the old cell lets a silent session expire before the home leaves.
