# A node at its limit of connections evicted live sessions

**Found by** an independent model-run test (`cases/clients/own-connections-leave-no-spare`). Its lead, that agents do the same with no fault, became `cases/clients/agents-crowd-out-controllers`.

**Showed:** three nodes had 100 controllers with a client each, and one was killed. 134 of 300 leases were lost or stayed in doubt, 77 of them at the living nodes.
With certificates, 140 agents closed all 16 connections of eight holders, and a ninth got no session.

**Cause:** [the room kept for a neighbour](node-death-evicts-sessions.md) counted calls and not connections. At the limit [the crowd](tenant-takes-all-connections.md) closed a connection that had been quiet for 1 s,
as a session's data connection is, or one of the identity that had most, as a controller has beside agents.

**Fix:** a session holds the connections of its events and its renewals (`socket.Hold`), and a held one is never closed for room. An opening reserves both places at once, or a crowd of openings
would be admitted before any had renewed. New sessions are refused at four sevenths of the seats, and those with cursors only when nearly all seats are held. An identity leaves a seventeenth of either to others.
Nobody knows at the handshake that a connection is a session's, so a controller's that finds no seat stands in half of the lobby. Once held, it takes the seat of one that is not.

**First attempt:** three fifths of the limit, which is enough when a node dies. When it hung, 12 of its 72 leases were lost (`cases/clients/hung-node-finds-no-connections`).
Its sessions are guests of one neighbour while they move to the other, and so need three connections each.

**Rejected:** refusing the calls of a connection that stands. The libraries go to their next address when a connection fails, but not always when a call is refused.

**Cost:** a node of 256 MB takes about 255 clients with sessions, where it took 480. Sessions can displace agents, which flags the site's searches.

**Left:** a frozen controller's connections stay held until its session is forgotten, after 30 s. Without certificates, surplus agents compete for the places in which controllers stand.

**Tests:** those of `internal/net/socket/hold_test.go`, and the three cases.
