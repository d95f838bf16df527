// Package group names the Raft groups of a fleet: the root quorum, region quorums and cells.
package group

import "fmt"

// ID identifies a group for ever. Its value tells its kind, so that a node with an empty disk
// knows which state machine to run.
type ID uint64

// Root is the root quorum.
const Root ID = 1

const cellBits = 16

// Region is the quorum of the region with this number. Numbers start at 1 and are never reused.
func Region(number int) ID { return Root + ID(number) }

// Cell is a cell founded by the region with this number, which never reuses a serial.
func Cell(region, serial int) ID { return ID(region)<<cellBits | ID(serial) }

// IsCell reports whether the group stores records rather than a directory.
func (id ID) IsCell() bool { return id>>cellBits != 0 }

// RegionNumber is the number of the region that a cell or region quorum belongs to.
func (id ID) RegionNumber() int {
	if id.IsCell() {
		return int(id >> cellBits)
	}
	return int(id - Root)
}

// Serial tells the cells of one region apart.
func (id ID) Serial() int { return int(id & (1<<cellBits - 1)) }

func (id ID) String() string {
	switch {
	case id == Root:
		return "root"
	case id.IsCell():
		return fmt.Sprintf("cell-%d-%d", id.RegionNumber(), id.Serial())
	}
	return fmt.Sprintf("region-%d", id.RegionNumber())
}

// Roster remembers the newest known voters of groups. Its methods never block.
type Roster interface {
	// Voters returns the sites and the log index of their membership, or nil for an unknown group.
	Voters(id ID) (sites []string, index uint64)
	// Learn records a membership unless a later one is known.
	Learn(id ID, sites []string, index uint64)
}
