// Package client is the Go library for Kestrel's controllers, host agents and tools.
//
// A [Client] reads records and searches for hosts. A [Session] owns records: each grant is a
// [Lease], whose writes are fenced and whose context says when the controller may act.
//
// Every call gives up after 14 seconds unless [WithTimeout] or its context says otherwise. Its
// error then tells a request that can never apply ([ErrRefused] and the more exact errors) from one
// that may have applied ([ErrUnknown]). All types are safe for concurrent use.
//
// # Nodes
//
// A session leaves a node that stops or crashes at once, and a late one only for a node that does
// better. It keeps its leases and its name@site, and returns once the first node serves again. It
// also outlives a restore of the cluster: its old leases are lost, and it takes new ones as usual.
// Reads ask the next address when a node refuses them or has used half of their time. A call gives
// up after 4 s if no node was ever reached.
//
// # Queues
//
// Waiters are served in order, but those at a drained site let others go first. Each waiting call
// has its own place, and a session's first grant serves all its calls. A [Session.Request] queues
// before the waiters of other pools. A handoff comes before it, and one to another pool ends it
// with [ErrHeld].
//
// After a failed acquire the caller is not the owner and will not become it: the library cancels
// the request, however late that arrives. If it had been granted, the record gets back its pool,
// label and failback, but until then a read or a watch can see the grant. A free record that an
// heir has written meanwhile stays in that heir's pool, and so does any if the caller's process ends
// before its cancel is through. If a Request gives up
// after its recall, the owner is granted the record again, whoever else waits. An owner with
// neither Work nor Notify would not hear of that, so its record passes to the pool instead, as does
// one that the owner itself releases after the recall.
//
// A record that is passed to a dead waiter or successor keeps its pool, label and failback: they
// change only once the grant has been delivered. One that was in no pool does join that controller's.
//
// # Bundles and heirs
//
// A record that joins a recalled bundle is recalled with it. An heir that queues for one record
// gets the whole bundle, and so does any controller that queues for all. Any other keeps its place
// while the bundle moves. It gets its record when that is released alone or revoked, or if no
// standby has capacity for the bundle in its cell.
//
// A record does not fail back once it has been revoked, or its heir has requested it. A revoked
// record's old session inherits it only if no other standby has capacity in its cell.
//
// # Busy cells
//
// While a cell is busy its writes wait in the session, and hold up no other home's. If that backlog
// keeps growing, those that have waited 2 s are refused. One burst, or callers that wait for their
// answers, get three quarters of their timeout.
package client
