// Package relays is the liveness of release 0.5.0, less its remedies. It lost to package permit: see journal/permits.md.
// It decides which sessions are alive, with pure state machines for the four roles:
// a site's Renewer, a large region's Collector, a region's Relay and a cell's Voter.
// Collectors and relays pass on sequence numbers and acknowledgements, and originate neither.
//
// # Guarantees
//
// Having reported a session, a voter acknowledges nothing of it until the log starts a new round.
// The report says how much is left of a full TTL since the last renewal that the voter took, counted
// while it runs and is in touch with a majority. A session expires on a majority of reports, its
// heirs wait for as long as any of those says, and a controller believes on a majority of
// acknowledgements. So with sane clock rates its belief ends before theirs begins.
// Lost, repeated and reordered datagrams can only delay a renewal or an expiry.
//
// Being heard is not enough to stay alive. A renewal is proven if its site has lately had timely
// answers from the cell, and can get writes through to it. A voter takes unproven renewals only for a
// short while after the last proven one, whichever sites they come from, and then merely echoes them.
// But a failover helps only if an heir does better. So while lateness is common in other regions too,
// that while starts, for renewals that are only slow, when some other session begins to stay proven.
//
// # Patience
//
// A voter may always report later. It does so after false alarms. No patience takes a silence past the longest TTL.
//
// # One way at a time
//
// A renewal goes to one collector and one relay. Another replaces it only once it has answered a probe
// much sooner, so lateness that all share adds nothing but a probe every two seconds.
// A cell that a prompt relay leaves without any answer is renewed directly.
//
// # The beat
//
// A relay sends its digests once a period. Each answer says how long the renewals waited for that,
// so collectors, sites and controllers all come to send just before it. Only speed depends on this.
//
// # Abbreviations
//
// A session's standing in a cell seldom changes, and its sequence rises by one each period. So a
// RollCall stands for many renewals, a RollAnswer for their acknowledgements, and a Brief for many
// confirmations. Each names by its hash the content that it leaves out. The receiver either has
// that very content and restores exactly the items that were meant, or treats the message as lost.
// The guarantees therefore need nothing of either side's memory, which a restart may empty.
//
// # Models
//
// expiry.pml and voters.pml model it. models/check.sh of release 0.5.0 has their sizes and broken variants.
//
// # What is saved
//
// Nothing. A voter that restarts has forgotten its reports, so it acknowledges a session only in a round
// that began after its start.
package relays
