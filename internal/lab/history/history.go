// Package history records what controllers asked of a cluster and what they were told.
//
// It knows nothing of the server. Records and controllers are numbers and values are hashes, so an
// operation takes about 45 bytes in a file.
package history

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"
)

// Time counts microseconds since 1970: the wall clock at the process's start, and the monotonic
// clock from then on, so that a drill may step clocks. Only checkers compare such readings.
type Time int64

// origin is a reading that was not interrupted between its two clocks, as a second one confirms.
var origin = func() time.Time {
	for {
		first, second := time.Now(), time.Now()
		if (second.Sub(first) - second.Round(0).Sub(first)).Abs() < 2*time.Microsecond {
			return first
		}
	}
}()

// shift is added to every reading.
var shift atomic.Int64

// Shift corrects all later times of this process by d, so that they agree with another machine's.
func Shift(d time.Duration) { shift.Store(d.Microseconds()) }

// Now reads the clock.
func Now() Time { return At(time.Now()) }

// Unshifted reads the clock as it is before any correction.
func Unshifted() Time { return unshifted(time.Now()) }

func unshifted(t time.Time) Time { return Time(origin.Add(t.Sub(origin)).UnixMicro()) }

// At converts a time.
func At(t time.Time) Time { return unshifted(t) + Time(shift.Load()) }

// Instant converts back, to a time that steps of the wall clock do not move.
func (t Time) Instant() time.Time {
	return origin.Add(time.UnixMicro(int64(t) - shift.Load()).Sub(origin))
}

// Add returns the time d later.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Microseconds()) }

// Sub returns how long after earlier t is.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t-earlier) * time.Microsecond }

func (t Time) String() string { return time.UnixMicro(int64(t)).UTC().Format("15:04:05.000000") }

// Kind is what an operation did.
type Kind uint8

const (
	// Grant is an acquire, or with the flag Pushed a record that was inherited or handed over.
	Grant Kind = iota
	// Write stores a value that no other write stores.
	Write
	// Delete removes the record and ends its lease.
	Delete
	// Release gives the lease up or hands it on.
	Release
	// Read is a linearizable read. Its Controller is the owner that the answer named.
	Read
	// Doubt is the library's word to stop acting. Until Start it had said that the lease was held.
	Doubt
	// Loss is the library's word that the lease has ended.
	Loss
	// Round is a site's hosts reporting. It only carries that between the checkers of search.
	Round
	kinds
)

func (k Kind) String() string {
	return [kinds]string{"grant", "write", "delete", "release", "read", "doubt", "loss", "round"}[k]
}

// Outcome is how an operation ended.
type Outcome uint8

const (
	// OK was acknowledged.
	OK Outcome = iota
	// Fenced and Refused promise that the operation never takes effect.
	Fenced
	// Refused is any other definite failure.
	Refused
	// Unknown may take effect, even after it has ended.
	Unknown
	outcomes
)

func (o Outcome) String() string { return [outcomes]string{"ok", "fenced", "refused", "unknown"}[o] }

// Flags qualify an operation.
type Flags uint8

const (
	// Believed says that the library reported the lease as held at Start or later.
	Believed Flags = 1 << iota
	// Pushed marks a grant that nobody asked for, which therefore has no Start.
	Pushed
	// Steady marks an operation of the open-loop traffic, whose latency counts.
	Steady
	// Probe marks a write under a fence that the controller knows to be old or made up.
	Probe
	// Final marks the read of a record after all faults and traffic have ended.
	Final
	// Storm marks one of many creates that were all due at once.
	Storm
	// Wanted marks an acquire of a record whose owner a fault has just silenced.
	Wanted
)

// Nobody is the controller that a read of an unowned record names.
const Nobody = -1

// Op is one finished operation on one record.
type Op struct {
	// Due is when the operation should have begun. Start is before it was sent, End after its answer.
	Due, Start, End Time
	Fence           uint64
	Version         uint64
	// Value is the hash of the value written or seen, and zero for an empty or absent one.
	Value      uint64
	Record     uint32
	Controller int32
	// Sequence orders the writes, delete and release of one lease as they were issued, from 1.
	Sequence uint32
	Kind     Kind
	Outcome  Outcome
	Flags    Flags
}

// Is reports whether the operation has the flag.
func (o *Op) Is(flag Flags) bool { return o.Flags&flag != 0 }

func (o *Op) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%v %v controller=%d fence=%d sequence=%d version=%d value=%x [%v, %v]",
		o.Kind, o.Outcome, o.Controller, o.Fence, o.Sequence, o.Version, o.Value, o.Start, o.End)
	for bit, name := range []string{"believed", "pushed", "steady", "probe", "final", "storm", "wanted"} {
		if o.Is(1 << bit) {
			text.WriteString(" " + name)
		}
	}
	return text.String()
}
