// Package detector is a replica's failure detector: it says which of the group's other sites are heard, gone or slow.
//
// The replica tells it the time, its role, the voters, its node's strain, and each heartbeat and probe. The detector
// only answers questions. It sends nothing, saves nothing and draws no random number.
//
// # Guarantees
//
// A peer that has stopped ceases to be heard: after [HeardFor], or [RestPeriod] later if it rested under a working
// leader or either is a witness, or after [SuspectAfter] and the [Detector.OwnDelay] between a leader and a follower of which either is starved.
//
// A peer whose heartbeats arrive stays heard, though two in a row are lost.
//
// A disk is never overdue while every other majority is about as slow, since to give way would not help.
//
// Any answer may be wrong under faults. That costs an election or a wait. No promise of safety rests on one.
package detector
