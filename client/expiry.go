package client

import (
	"fmt"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
)

// Expiry has a record deleted once it has been idle for either of two times. Each is rounded up to whole seconds, and zero
// is never. A restart, a move or a restore may make the delete later, and nothing makes it earlier.
type Expiry struct {
	// Unowned counts from when the record lost its owner. One that waits for an heir has none.
	Unowned time.Duration
	// Unwritten counts from the last write. An owner gets [Lost], as after a forced revoke.
	Unwritten time.Duration
}

// ExpiryOf reads the API's form.
func ExpiryOf(message *kestrelv1.Expiry) Expiry {
	return Expiry{time.Duration(message.GetUnownedSeconds()) * time.Second, time.Duration(message.GetUnwrittenSeconds()) * time.Second}
}

// Expires gives the record an expiry with a put. It stays until another put replaces it, and the zero Expiry ends it.
func Expires(expiry Expiry) WriteOption { return func(m *Mutation) { m.Expiry = &expiry } }

// Expiring gives an expiry to the records of [Session.Create] or [Session.CreateBundle].
func Expiring(expiry Expiry) AcquireOption { return func(t *terms) { t.expiry = &expiry } }

// check accepts nil.
func (e *Expiry) check() error {
	if e == nil {
		return nil
	}
	for _, idle := range []time.Duration{e.Unowned, e.Unwritten} {
		if idle < 0 || idle > limits.LongestExpiry {
			return fmt.Errorf("an expiry of %v is not between 0 and %v", idle, limits.LongestExpiry)
		}
	}
	return nil
}

// message is for an expiry that has been checked, or nil.
func (e *Expiry) message() *kestrelv1.Expiry {
	if e == nil {
		return nil
	}
	seconds := func(idle time.Duration) uint32 { return uint32((idle + time.Second - 1) / time.Second) }
	return &kestrelv1.Expiry{UnownedSeconds: seconds(e.Unowned), UnwrittenSeconds: seconds(e.Unwritten)}
}

// Idle names the part of its [Expiry] that a record has reached.
type Idle string

// The causes of an expiry.
const (
	Unowned   Idle = "unowned"
	Unwritten Idle = "unwritten"
)

var idleCauses = map[kestrelv1.Change_Idle]Idle{kestrelv1.Change_UNOWNED: Unowned, kestrelv1.Change_UNWRITTEN: Unwritten}
