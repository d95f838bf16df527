// Package liveness decides which sessions are alive, with pure state machines for the three roles:
// a site's Renewer, a region's Relay and a cell's Voter.
//
// # Guarantees
//
// A voter reports a session only after a full TTL without a new renewal, counted while it runs and
// is in touch with a majority. Having reported, it acknowledges nothing of that session until the
// log starts a new round. A session expires on a majority of reports and a controller believes on
// a majority of acknowledgements, so with sane clock rates its belief ends before the expiry.
// Lost, repeated and reordered datagrams can only delay a renewal or an expiry.
//
// # What is saved
//
// Nothing. A voter that restarts has forgotten its reports, so its cell commits a new round for
// every session before that voter acknowledges any.
package liveness
