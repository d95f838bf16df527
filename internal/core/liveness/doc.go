// Package liveness decides which sessions are alive, with pure state machines for the four roles:
// a site's Renewer, a large region's Collector, a region's Relay and a cell's Voter.
// Collectors and relays pass on sequence numbers and acknowledgements, and originate neither.
//
// # Guarantees
//
// A voter reports a session only after a full TTL without a new renewal, counted while it runs and
// is in touch with a majority. Having reported, it acknowledges nothing of that session until the
// log starts a new round. A session expires on a majority of reports and a controller believes on
// a majority of acknowledgements, so with sane clock rates its belief ends before the expiry.
// Lost, repeated and reordered datagrams can only delay a renewal or an expiry.
//
// # Abbreviations
//
// A session's standing in a cell seldom changes, and its sequence rises by one each period. So a
// RollCall stands for many renewals, a RollAnswer for their acknowledgements, and a Brief for many
// confirmations. Each names by its hash the content that it leaves out. The receiver either has
// that very content and restores exactly the items that were meant, or treats the message as lost.
// The guarantees therefore need nothing of either side's memory, which a restart may empty.
//
// # What is saved
//
// Nothing. A voter that restarts has forgotten its reports, so its cell commits a new round for
// every session before that voter acknowledges any.
package liveness
