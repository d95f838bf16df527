// Package order is the one order of a node's work, on its processors, its links and its disk:
//
//  1. Liveness: renewals, touches, heartbeats and elections. It is never put off, and never refused.
//  2. Expiries, and the records that someone has asked for.
//  3. Owners' reads and writes, and the rest of an inheritance. What cannot be served in time is refused where it enters.
//  4. Search, which is refused while owners wait.
//  5. Chores: repair, moves of homes, balancing, failback, backups, compaction and checkpoints. See [Chore].
//
// Go runs all goroutines as equals, so the order is kept by holding lower classes back. It bears on no promise of safety.
package order

import "example.com/kestrel/internal/core/strain"

// Load is how much of a node the higher classes need.
type Load uint8

const (
	// Spare says that the node has time for everything.
	Spare Load = iota
	// Full says that its machine has no idle time, though its work does not wait yet.
	Full
	// Late says that its work waits for a processor.
	Late
	// FailingOver says that records are about to move, or are on their way.
	FailingOver
)

// LoadOf is the load that a reading shows.
func LoadOf(node strain.Reading) Load {
	switch {
	case node.Failover:
		return FailingOver
	case node.Strained():
		return Late
	case node.Full:
		return Full
	}
	return Spare
}
