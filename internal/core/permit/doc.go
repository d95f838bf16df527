// Package permit decides when a controller may believe in its leases, and when a cell may end its session.
// It has pure state machines for three roles: a node's [Holder], a [Sponsor], and a cell's [Register].
//
// # The contract
//
//  1. Permit. Every 3 s a node sends each of a session's cells a touch, which is an empty write. A saved touch
//     is a permit. It lasts 10 s from the last moment at which the controller renewed with its writes passing, and
//     the node had an answer from the cell. A TTL of over 9 s makes that up to 11 s. A way that has yet to show that it
//     carries the session's writes earns only trials of 4 s. On one that loses packets, if only large ones,
//     time counts from when the session last worked, through whichever nodes it goes.
//  2. Support. Every 200 ms a node sends the session's renewals to three sponsors, one in each of the cell's
//     regions. Each answers under a random number, its support, though the third only as needed.
//     After a TTL of silence it withdraws that number for
//     good, and tells the cell's voters. It tells them to ignore that while it hears the session again.
//     A permit names three supports, and then replaces its node's earlier ones.
//     Once they falter, the node asks for one that names none, before they are withdrawn.
//  3. One believer. A renewal is confirmed if its TTL ends within a permit, and two of that permit's supports
//     have answered it, if it names any. A cell ends a session when every permit has run out or lost two supports.
//  4. Lateness. Whoever has unread input, or has been paused, judges nobody for that time. Whoever is answered late
//     asks for more time, and a sponsor that sees several nodes late gives it to all. Nobody sends more.
//
// Rule 1 alone gives a failover within 15 s, and needs only the record's cell. It is the one rule for every partial
// failure: no write, no permit. Rule 2 only adds speed. So wherever it is in doubt it does nothing: a sponsor that
// restarts withdraws nothing, a voter that has been out of touch ignores withdrawals, and a replica that starts
// assumes a new permit that names none, until another voter gives it earlier dates. A home that moves takes along its sessions' permits.
//
// A session inherits nothing while two sponsors miss it, or its touches are late. It inherits last while its node's
// links drop large packets. Its node lets its supports lapse if it is deaf, or if the controller's writes are blocked.
//
// # Why belief ends first
//
// A node counts a permit from the touch's sending, and a replica from a time by which that is sure to have been. Any two of three supports share
// one with any other two, and a withdrawal says how long its last answer may be believed. Where two sponsors last
// answered the same sending, the word of either will do for both. An expiry names the
// session's last touch, and does nothing if the log has a later one. So any one voter's dates will do. Lost, repeated
// and reordered messages can only delay a confirmation or an expiry. Clock rates may differ by 1%.
//
// A node's clock may stand still. So a renewal must lie within a permit by a second clock too: see clocks.go.
// A replica knows up to which log index it has seen a session's permits, and takes any other for the longest: see belief.go.
// A token may be used again, and no life of it is told of another's renewals: see lives.go.
//
// A permit may have been given before a lease was taken from the session. Whoever waits for the end of a belief
// without an expiry must therefore wait for [Longest], and not for a TTL. Sponsors usually end it sooner: see barriers.go.
//
// # What is saved
//
// The log index of each session's last touch. All times are local, and start again with the process.
package permit
