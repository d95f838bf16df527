# Whole records, bundles and successors

## The problem

A controller for subscribers and their service chains, written from the manual of 0.3.0, met four things:

- An owner that died between `TryAcquire` and its first `Put` left an empty record, which an heir inherited.
- A bundle stayed together only in a failover. A handoff split it for good, and a drain or failback moved it record by record.
- A site that a subscriber had moved to needed the old site's name to find the record, and could only queue for it.
- In a rolling upgrade nine records in ten went to another site and came back.

A label also belonged to the whole home. Two tenants that chose the same pool and label had one bundle that no heir of
either could hold, and neither failed over.

## What a bundle is

| The unit that moves | Verdict |
|---|---|
| All records of a home with the label (0.3.0) | One tenant blocks another |
| Those with the label and the same identity | Not built: heirs may have other identities than the owner, and a tenant has several |
| As much of the label as some heir may hold | Not built: it would split a true chain whenever only a narrow heir is at hand |
| Those with the label that one session holds, or held last: a *lot* | Kept |

A session has one identity, so tenants never meet, and "all of it" has a meaning that the owner can check. Lots with one label
still prefer one heir, as 0.3.0 promised. The same question found three more ways to block a neighbour, all mended: filling a
label's limit, a drain that counted the other tenant's room and orphans, and 2,048 orphans in bundles that fit nowhere, which
used up every deal. Orphans that 0.3.0 left behind name no last owner, and still count as one lot.

## Planned moves

A recall goes to the whole lot. Each released record is *gathering*, unowned but not dealt, until the last is released.

- To keep it with its old owner instead would have been simpler. But a read after a successful release would show that owner.
- One release for the whole lot would need every client to change. Clients of 0.3.0 release one by one, and get whole moves.
- A handoff by the Go client does name the mates' fences, so it is one entry and can be refused whole. It names them because
  a flag would let the cell end a lease that the client has yet to hear of.

A controller that is queued for one record was the last way in which a failover split a lot:

| The waiter | Verdict |
|---|---|
| Waits on, while an heir gets the lot | Not built: the queue is promised to come before the pool |
| Gets the lot if it is in the lot's pool | Built, and withdrawn before it landed. `hold` and Python join pools but give back what they did not ask for, so by their code the rest would leave the pool, or circle |
| Gets the lot if it is in the pool and has a capacity | Kept. Such a program expects pushed grants, and 0.3.0's library takes these as a handoff |

Any other waiter takes its one record. So does a `TryAcquire` of an orphan, whose grant comes in the answer and not in the stream.

## Knowing that it is all there

A count in each grant was the first idea. But a stream is a view of the state, so a mate can vanish between two pages and the
count is then never reached. A grant says instead that the next one is its mate, and any later page ends the wait.

**We thought that was all, and every test passed.** Then three controllers requested, handed off and abandoned six chains at random,
while the home moved and 2% of requests were lost. In the first run 20 of 2,189 leases began work on one or three records of four.
The client had discarded one grant of a lot, which answered a withdrawn request, and kept the others; and a cancel passed records
on one at a time. Now the client takes or refuses a lot whole, and the cell recalls the rest of a lot when part is given back
unused. 30 runs since had none (`TestChainsStayWholeUnderChurn`).

Writing the example controller found two more, both when three sites raced to attach one subscriber. A creation that was recalled
before its caller had seen it was given up and tried again, which could only end as unknown. And the library released each recalled
record when its own `Work` had returned, so work on a chain's first record could find the others gone. The cell waits for the
last one anyway, so the library now does too.

## Requests

A request is a place in the queue that recalls the lot from an owner of the same pool. If it is withdrawn, the lot returns to
its owner, who may have no heir. A second request recalls from the first at once, so the latest site wins. The first is then
answered with a lease that is already recalled: had it started again instead, three requesters could have given way for ever.

## Keys without a home

| Option | Verdict |
|---|---|
| Hash over the sites' homes | Keys change when a site is added |
| An index record that points to the real home | A second record to keep in step, and it needs a fixed home itself |
| The node rewrites a key that has no home | Grants, lists and certificates would show another key than the caller's |
| 64 ordinary homes, and a hash in the client | Kept. Nodes know nothing of it; the homes move and balance like any |

The number is fixed so that no call is needed to compute a key. The price is that a write may cross regions.

## Upgrades

The old and the new controller share a node, so the node finds the successor, attaches it to the old one's cells, and names it in the
drain or detach. A namesake needs no room, and holds each record as the old one did. We did not extend that to other names
by default, since capacity is a promise to them; `DrainTo` says that it is meant.

1,000 records, nine sites on loopback with a standby at each, and the client of 0.3.0. Three runs each, alternately:

| | Through another site, 0.3.0 | `ad86d22` | All arrived after, 0.3.0 | `ad86d22` |
|---|---|---|---|---|
| `Close` | 883, 883, 883 | 0 | 830, 783, 725 ms | 46, 36, 34 ms |
| `Drain` | 974, 977, 984 | 0 | 1.47, 1.04, 1.09 s | 1.45, 1.27, 1.28 s |

A drain is no quicker: it is held to 128 open recalls either way.

**A home that was moving hid its leases from both.** Its old cell no longer counted them, and the session was not yet attached to the
new one. The audit saw `DrainTo` return while a record was held. To let the client wait for its own leases would have mended one library,
and neither `Close` nor an operator's drain. A drain or detach now says how far the session's stream has been delivered, and the cell
answers with the homes that have left since. A close follows them.
