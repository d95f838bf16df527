# Renewing through a neighbour

## The problem

A node that got no processor time for a TTL cost its healthy controllers their leases. On the small fleet it happened to a relay in the middle of its first 230 handshakes. A controller with several addresses did
move, but only after its node had been silent for most of the TTL, and the move itself (opening, attaching to every cell, resending) is more work for machines that are already short.

## Options

| Option | Verdict |
|---|---|
| Always renew through two nodes | Doubles the edge's packets, in the calm, for ever |
| The neighbour renews *for* a controller whose node is silent | A hung controller would keep its leases |
| Move the session at the first late confirmation | Every blip would move every session of the fleet |
| **Renew as a guest of a neighbour when two confirmations are late, and move only after seven** | Chosen |

A node names neighbours of its own region when a session opens, so one address is enough. A guest's node does nothing but pass renewals on: it takes no grants and offers no capacity. It cannot get
the session's writes through, so its renewals are [unproven](proof-of-liveness.md), and keep a session only for a few seconds. By then it has moved or deserves to end.

Neighbours are always of the same region. One across a split would keep a cut-off region's sessions alive, and put off every failover.

## What went wrong

The first version moved whenever confirmations stayed late. When the *cell* was at fault, every session then hopped between nodes every 1.6 s, and resent its unanswered writes at each hop. It now moves
only if its node does not answer at all, or the neighbour's confirmations are newer. Otherwise it tries another node every 10 s.

The `pause-leader` drill used to show a controller losing its leases to a hung node. It now keeps them.

With every node held to a tenth of a core, healthy controllers were still evicted, and we first suspected late confirmations. The voters' reports showed plain silence, starting at the move: the library
stopped renewing while it opened the session on the next starved node. It now goes on renewing with both nodes that know it. And for 5 s after its own node's last answer, a guest's renewals count as proven.
A broken network never looks like that, since there the own node answers at once. One of two runs had evicted before, and none of two after, which is thin evidence.

With all nine nodes at 2% of a core for 8 s, one run in two still evicted a controller, after the 3.4 s more that late voters allow. They now allow 7 s, which stays within the longest TTL. Two more runs passed.

## The remedy that evicted

Then the reference drill collapsed while it filled its records, three times of three, and 128 machines evicted 90,000 to 350,000 healthy leases after a dark region returned. 0.3.0 passed both. We blamed the
copying to returning voters, and the number of cells. A run of 600 nodes on 17 cores, with each voter's reasons printed, showed otherwise: 93% of the reports were of sessions that were still *heard*.

On a full machine every session is a little late, so every session became a guest. A guest's unproven renewal then reached the relay before the same one from the session's own node, or before an older one, and
the proven renewals no longer counted. The sessions that moved reopened and resent everything, which made all others later. The voters' own timers were on time, so they allowed nothing.

Now a guest's renewals are proven unless the session's own node has said that it is blocked, or has been silent for 5 s. A session leaves a node that still answers only after 5 s, and a site waits 3 s for an answer, not 0.7 s,
before its renewals are unproven. We changed the three together, and have not measured them apart.

| 600 nodes on 17 cores, 26 s into the fill | Records written | Falsely inherited |
|---|---|---|
| Before | 122,696 | 26,172 |
| After | 295,692 | 0 |

The price: a region that cannot hear now fails over in 6.4 s, not 4.7 s.

At full size the fix is not enough. Three more reference runs, on a busy host, lost 114, 256 and 135 records during the fill, where 176,000 to 241,000 had gone. It has not run across machines.
And the longer wait added to a long TTL: with 10 s and 97% loss, the audit saw a grant after 15.06 s. [Patience](patience.md) takes both up.
