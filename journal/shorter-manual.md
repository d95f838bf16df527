# What the manual leaves out

The manual grew from 15,000 words to 21,000 in 0.5.0, and to 30,500 during 0.6.0, because each fix added its mechanism and its exceptions. Known issues were 71% of the README,
and the page on search explained full disks before it showed a query.

A sentence now stays in the manual only if a user would act on it: a promise, an assumption, a limit or a procedure. Tables that repeated `--help`, the Go documentation or the schema's comments are gone,
and the Go client's rarer rules are in its package comment. The alternative was to keep every fact in fewer words, but the old pages were already too terse for a newcomer.

Below are the mechanisms that were cut, as the manual described them late in 0.6.0. Nobody keeps them current.

## The timers of liveness

1. **Permit.** Every 3 s a node sends each of a session's cells a *touch*, which is an empty write. A saved touch is a permit for 10 s.
   It counts from the controller's last renewal that did not say its writes are blocked, and from no later than the cell's last answer allows.
   A guest, or a node that has yet to be answered, earns only *trials* of 4 s.
   On a lossy way, permits end 11 s after the session last *worked*: it believed without a break, and its writes were answered. That time goes with it to any other node.
   Once nothing has been lost for 1.6 s, a prompt answer to a touch is enough.
2. **Support.** Every 200 ms a node sends the session's renewals to three *sponsors*, one in each of the cell's regions. Each answers under a random number, its *support*.
   While two are prompt and nothing is lost, the third answers only once a second.
   After a TTL of silence a sponsor withdraws that number for good, and tells the cell's voters, who ignore that once it hears the session again. A permit that names three supports replaces its node's earlier ones.
   After 2/5 of a TTL (1.4 s at most) without two sponsors' answers, the node asks for one that names none, at first a trial.
3. **One believer.** A node confirms a renewal if its TTL ends within a permit, and two of the supports that this names, if any, have answered it.
   A cell ends a session when every permit has run out or lost two supports.
4. **Lateness.** Whoever has unread input, or has been paused, judges nobody for that time. Whoever is answered late asks for more time, and a sponsor that sees three nodes late gives it to all. Nobody renews more often.

Rule 1 alone gives a failover in 15 s, and covers every partial failure: no write, no permit. Rule 2 only adds speed, so in any doubt it does nothing.
A sponsor that restarts withdraws nothing, a voter that has been cut off ignores withdrawals, and a replica that starts assumes a new permit that names no supports.
A site that loses only UDP keeps its leases on such permits. Where a commit takes over 3 s, a cell proposes an expiry early by the rest, and holds its answers until the permit has ended.

A session inherits nothing while two sponsors miss it or its touch is overdue, and inherits last while large packets do not reach it or its node.

Promises 1 and 2 depend on none of these. They are in `timings.go` of `internal/core/permit` and `internal/core/cell`.

| Name | Length | Meaning |
|---|---|---|
| `period` | 200 ms | Between renewals |
| `gather` | 15 ms | A node waits this long for its last controller's renewal |
| `permitTime` | 10 s | A permit, or the TTL and `touchGap` if that is longer. A cell adds 1/32 for clocks |
| `touchEvery` | 3 s | Between touches, or what a long TTL leaves of the permit. A node tells its clients to try another when one is unanswered for this long |
| `touchGap` | 1 s | Between touches on trial or on a lossy way. Any voter proposes an expiry that the leader has left for this long |
| `trialTime` | 4 s | A trial. After as long without two sponsors' answers, a node lets its supports lapse |
| `settleTime` | 4 s | A permit runs out only once its cell has served this long with a touch due. While it is starved and most sessions are late, an eighth of the time counts. If all of four or more are late, none does for a minute |
| `replaceAfter` | 2 s | A silent sponsor is replaced, if two others answer |
| `lossCounts` | 1 min | After a lost datagram, all three sponsors answer every renewal for this long |
| `blockedFor` | 3.5 s | Supports outlast a session's word that its writes are blocked by this, or its TTL |
| `mostPatience` | 6 s | The longest silence that sponsors allow for lateness |
| `mostHold` | 250 ms | Supports are withdrawn this early. Heirs' nodes hold the grants until the old belief has ended |
| `warnAhead` | 400 ms | Sponsors warn the cell this long before that |
| `noticeGap` | 50 ms | Between a sponsor's messages to a cell |
| `isolatedAfter` | 1.2 s | A voter that has heard no majority for this long is cut off. It shrinks with the fleet's TTL |

[The journal](permits.md) has the reasons, and the design that lost.

## A Go session's choice of node

List the site's own node first. When that is late, the session also renews through the next address or a neighbour in the region.
It moves only to one that does better: after 1.6 s if that is prompt, and otherwise, or if its node still answers, after 5 s. It leaves a node that stops or crashes at once.
A late node on a full machine is given up to 4 s more, and half as many renewals. The session returns when the first node has served reads for 3 s and had a renewal confirmed.
A standby does the same. A new session opens at the first node if that serves a read, and otherwise where the last one went. It keeps the site of the node that opens it.
Failback and upgrades still go by the first node's site, if the client has opened a session there or lists it by the topology's address. Upgrades do so even once that site is retired.
A session whose requests or events do not cross for 3.4 s, or 8 s while their bytes keep moving, or 7 s while blips make its renewals late too (less with a TTL of over 3.5 s), tries another node, and counts as cut off until they do. A standby then inherits nothing until a large packet has crossed.
Calls give up after 14 s, or `WithTimeout`; after 4 s if no node was ever reached.
`Get`, `List`, `Locate` and `Watch` ask the next address when a node refuses them or has used up half of the time left. Only four late ones do so at once, until that address has answered. That moves no session.

## A node's way to a cell

A node sends each cell's leader no more than its credit allows, which starts near 1 MB a round trip and grows until writes queue. Releases go first, then leases' first writes, then sessions that ask for
little. These go in rounds, of which an identity gets 256 KiB of each kind. The rest is shared by identity, and then by session.

| Situation | What the node does |
|---|---|
| An answer is 300 ms late, or up to 2 s more on a slow fleet | Pings the leader, and sends again only what was lost |
| There is a new leader | Sends it everything unanswered, once and in order |
| The leader is out of reach | Uses another voter as a proxy, or else another node of its region |
| A rare read of a far cell | Uses the region's proxy for that cell, to save a connection |
| A write has waited three quarters of its time for credit | Refuses it |
| A write marked `last_attempt` fails | Lets its lease's later writes go on without it |
| A handoff to a controller that is new to the cell | Invites its site to join. `name@site` is quicker than a name alone |

## Standing by

The region's surveyor gives each standby its cells, and its capacity in each. If the surveyor dies, those plans stay in force until another takes over.

- A cell gets an even share of the standbys in its own region and its successor, and at least three. Other regions make up what those lack.
- Standbys with different key prefixes are planned apart.
- Records that wait for an heir come first, and then those of drains. Each record or whole bundle gets room at one standby that may hold it, the largest first.
  If the cell leaves that room unused for 3 s, more standbys are asked, up to 16 at once, and other cells may have the room.
- A session with `Failback` also waits at every cell that has records to return to it, whether another holds them or nobody does. Those use no capacity.
- If the pool has room to spare, standbys at voters inherit nothing of a lost region.

## Room for sessions

A Go session keeps three calls open, and one at a neighbour while its node is late. A node refuses new sessions once the open calls could no longer double, which on 256 MB is at about 650 sessions
of one identity. The rest is for sessions that come with cursors, so that two full nodes can take the sessions of a third.
Other calls may use that room too, and no identity gets more than its share. So leave more to spare where a node has one neighbour, or one identity has most of the sessions and others fill the node.

A client with sessions counts as two connections, however many sessions share it. Those that carry a session's events and renewals are never closed to make room, and others make way for them.
New sessions are refused once such connections are a little over half of the limit, which on 256 MB is at about 255 clients of one identity. Sessions with cursors may use the rest, less a sixteenth for handshakes.

## Leaders, threads and lossy links

A leader gives way if its log cannot reach a majority, if another voter has reached more of the voters for 3 s, or if another would [commit three times as fast](bugs/slow-leader-evicts-owners.md).
A starved one stays if its neighbour or predecessor was as short of time, and only voters that could do no better wait for it. One whose port refuses
connections is replaced without the usual wait. When a voter falls silent or restarts, the leader tells the sites near it, whose sessions may be waiting there for grants.

Waking threads costs an idle node more than its work does, so it runs on
one scheduler thread until it is busy or a failover is near. On Linux it also lets its timers run 1 ms late, for which
`kestrel node` executes itself again as it starts, and moves its memory to [huge pages](halving-the-calm.md#huge-pages) unless the machine has them off.

A connection that loses 0.1 to 4% of its packets, and still keeps up, is *lossy*. Unless the machine is over 70% busy, its small batches then go a second time, in datagrams with parity.
The receiver takes whichever comes first, so no write waits for TCP's repair. A voter that is next in line to lead also keeps three warm spare connections to the farthest voter,
and a burst moves to the next as each begins to repair. Both need Linux. [The journal](cheap-loss.md) has the reasons.

## Repair and balancing

| Event | Response |
|---|---|
| A group has three voters of five for 2.4 s | It drops a silent one, so that it can survive a reboot |
| It has had no slack for 10 s | It gets a new voter; after 5 s if it is under 1 MiB |
| A voter is silent or out of disk for 20 s, or is catching up for 10 min | It is replaced, least slack first, a few groups at a time, by a site with room |
| A region is lost | Its voters' places go to other regions, and return once it has answered for 30 s. With only two left, groups run on four voters |
| A site votes in three groups more than a neighbour | One voter moves |
| A region gains sites, or its cells average 48 MiB or 3,000 changes a second | It gets more cells, up to one for two sites. A home is never split, so spread many records over a key space |
| A region's homes are in over 1.5 times the cells that it needs, or was grown to | The smallest cells' homes move into the rest. The empty cells stay, for when it grows |
| For a minute a busy cell has 1.5 times another's load | Homes of up to 40 MiB move, one at a time, unless they moved in the last 10 min or a cell lacks a voter |
| A new group lacks a founder | It is given nothing to keep until that one can vote, or has been replaced |
| A new cell has no leader after 20 s, and a founder is silent | Another is founded in its place |
| A group has no majority | Nothing. Bring its voters back, or recover |

While a parent is down its groups keep serving and failing over, but are not repaired.

A node routes by its cached maps, but never takes them for the whole fleet. A backup, `controllers`, `failovers`, a drain by name and a list of several homes
first read the parents. If one is down they ask every cell's voters instead, which takes 2 s more; if a cell is down too, they exit 4.
A drain by name then exits 5, but goes on in the cells that answer. A new home is created only while the root answers, and until then is listed as empty.

## Overload

A busy leader gives less credit, so greedy writers wait and are then refused. A leader that takes over 0.5 s for a commit, and three times as long as another voter would,
gives way within about 3 s and logs why, or after 5 s if it is slow only in bouts. So does one that alone keeps stalling. Neither gets the leadership back for a minute.

A machine whose cores are over 70% busy, with anyone's work, is *crowded*. Its node then has Go sessions send their routine writes together, every 50, 100 and at last 200 ms, one step
each second while they stay over 55%. So does a crowded leader, for its whole cell. That adds half a period to a write's mean time, and saves the nodes up to a third of their work. The beat narrows
below 40%. A lease's first write, a write with under 2 s to spare, and a writer that awaits each answer never wait for it, and it lasts no more than three of the quorum's round trips.

A node whose timers keep running late is *starved*, and so is a cell with such a leader. Lateness then starts no work, and the overload ends with its cause:

| While starved | |
|---|---|
| Searches | Are refused first, down to one in 2 s at a node. On a machine that is over 90% busy, a node also does so while its writes wait for a starved leader |
| Writes and reads | Wait at their node once the leader is 1.5 s late. Those that cannot meet their deadlines end there |
| Retries and new connections | Come from one budget, which successes refill. On a machine that is over 90% busy, it allows one in 20 s |
| Sessions | Stay at their node unless a neighbour does better, and ask each neighbour once. A node that stalls on such a machine gets half as many renewals, and up to 4 s more before they ask |
| A silent leader | Is replaced after the usual 1.1 s if a voter has time to spare, and otherwise after 5 s. Voters that themselves stall for over 1.1 s wait up to 13 s |
| An owner whose permit runs out | Is not ended by voters that are starved on machines over 90% busy, under a starved leader. One that its sponsors miss still is |

`kestrel_client_calls_total` and `kestrel_session_openings_total` show what clients do meanwhile. Doubt comes as early as ever. A starved sponsor or cell judges later, but a controller or node that is itself starved can lose its leases.

Where every majority of a cell takes over 1 s for a sync, the leadership does not follow the writers.

## Search's lists of hosts

A host that falls silent without retiring flags its site. A dead machine and one that is cut off send the same, so neither time nor the end of a connection ends the flag.
After 15 s the host is *lost*. Past eight sites of a shard, the rest count as their region's: narrow the search with `--site`.

Each site's hosts are listed in the cell of its home. This **inventory** moves, and is backed up and restored, with the home, but is no record. A host leaves a list only by a committed write:

| When | Takes |
|---|---|
| It retires at that site | No time |
| It retires at a stand-in, and its reporter names the site. The agent and the Go library do, if the site has ever answered them | About 4 s |
| Another site hears it | About 4 s there. Up to 30 s if the two sites' homes are in different cells and its reporter began at the second |
| An operator says at that site that it is gone | No time |

    kestrel report web-7 --addr edge-12:7400              # one host
    kestrel report --forget-silent --addr edge-12:7400    # all that are silent; with --all-sites, in the whole fleet

No report or query waits for a cell. While that has no majority, changes wait on the node's disk, in `search-changes`, and the site awaits its new hosts all the same.
A node that restarts is flagged, and refuses `--forget-silent`, until it has read its list. On a new disk, also at a site's first start, it is flagged until three members have handed back the hosts that it had yet to list, or until `--forget-silent`. If `search-changes` is damaged, or the disk was too full to take it, the site has a lost host with no ID until `--forget-silent`.
So does a site whose home was restored, recovered or opened empty, unless its node had read the list before and has run since.

Retiring a site or region flags every answer for 8 s. Its lists stay, and one other site for each, which `gaps` names, counts their hosts as its own lost ones until they report elsewhere.

## Search's flags

| Reason | Cause |
|---|---|
| Not heard from in the last 3 s | The site's node is down, paused or cut off |
| May not have heard all its hosts yet | A host is over 2.5 s late: `silent_host` names one, and `silent_hosts` counts them. Or the node has just woken, refused a report or stopped waiting for a silent host (3 s), or started (15 s, and until it has read its list) |
| Has hosts that are dead or cut off | They are lost |
| Did not answer in time | The region took over 1 s, or 2.5 s for a long answer. Once it has been dark for 6 s, no query waits for it |
| Has matches older than the maximum age | See `--max-age`. An answer that has no order and has met its limit is complete without them |
| Nodes disagree on which sites the fleet has (`*`) | A site or region has just been added or retired (8 s), or a node has old maps |
| The node is cut off, and cannot confirm the reports' ages (`*`) | It reaches too few witnesses of the time. An answer that has another flag may lack this one |
| Stopped before it had seen every match (`*`) | Hosts expired on the way, or the answer was too large |

## Search's messages

1. Every second a site sends a **porter** its **batch**: all its hosts, in a part for each group.
2. The porter sends each group its parts, and the members gossip them.
3. A query **pulls** one member of each group that can match. In other regions a **search relay** does that.
4. A site is covered if its batch is at most 3 s old. The library checks that, and each report's age, as it returns.
5. One relay is the region's **timekeeper**: it asks the other regions for the time once for all queries of 30 ms. A node asks for itself whichever it does not bring, which costs its next query up to 0.5 s more if the timekeeper is dead.

A host stays in a group for 3 s after it leaves, so crossing an edge hides nothing. Nodes derive these roles from the topology, and try the next candidate when one is silent or itself reaches little.
So each side of a split searches what it can reach.

## Known issues by symptom

During 0.8.0 the list of known issues grew past 100 rows, one for each test, and its order was that of their discovery. A user who saw an eviction had to read all of it.

| Option | Verdict |
|---|---|
| Keep only the worst | No: an open bug must stay findable |
| One page, with rows joined and all their tests in one cell | No: a fix could no longer tell which words to take out |
| **The manual by symptom, and [an index](../cases/known-issues.md) with the same headings** | Chosen. The price is that a fix edits two pages |

The manual's page went only from 3,700 words to 3,300, since no condition or figure was dropped.
