package stream

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// A cell is dense from denseAbove routine writes a second, and then down to denseDownTo. The widest beat then has
// fifty writes or more in a round.
const (
	denseAbove, denseDownTo = 400, 250
	densityPeriod           = time.Second
)

// Density tells a leader whether its cell is dense.
type Density struct {
	// writes have come since a time.
	writes int
	since  time.Duration
	dense  bool
}

// Count takes the command of a frame of routine writes.
func (d *Density) Count(command []byte) { d.writes += CountOperations(command) }

// CountOperations counts those of an encoded command, without decoding them.
func CountOperations(command []byte) (operations int) {
	for len(command) > 0 {
		_, _, size := protowire.ConsumeField(command)
		if size < 0 {
			break
		}
		command = command[size:]
		operations++
	}
	return operations
}

// Tick judges the writes so far, if they span a period.
func (d *Density) Tick(now time.Duration) {
	if elapsed := now - d.since; elapsed >= densityPeriod {
		rate := float64(d.writes) / elapsed.Seconds()
		*d = Density{since: now, dense: rate > denseAbove || d.dense && rate > denseDownTo}
	}
}

// Dense reports the last verdict.
func (d *Density) Dense() bool { return d.dense }
