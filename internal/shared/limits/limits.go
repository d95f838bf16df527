// Package limits states the bounds on what controllers send, for the client and the server alike.
package limits

import (
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// Input past one of these limits is refused and changes nothing.
const (
	KeyBytes       = 512
	ValueBytes     = 1 << 20
	NameBytes      = 128 // Of a controller, pool, bundle or home.
	BatchRecords   = 256
	BatchBytes     = 4 << 20
	QueueLength    = 256                  // Controllers waiting for one record.
	FurtherPlaces  = 16                   // Each of them has room for so many more calls in the queue.
	SessionNotices = 1024                 // Of ended leases and waits, that a cell keeps for any session.
	BundleRecords  = 1024                 // Records of one home with the same bundle label.
	CellSessions   = 8192                 // Sessions of one identity attached to one cell.
	CellPlaces     = CellSessions * 3 / 2 // Those of all identities. Both grow in a cell with more records than that.
	MostCellPlaces = 8 * CellPlaces
	RevertRecords  = BundleRecords // Records in one step of a revert.
	LongestExpiry  = 3650 * 24 * time.Hour
	RecordAliases  = 16   // Aliases of one record, with its numbers.
	BatchAliases   = 256  // Those that one batch adds, takes and removes.
	ListRecords    = 1000 // Records in one page of a list.
	Quotas         = 256  // Of one cluster.
	MinimumTTL     = 500 * time.Millisecond
	DefaultTTL     = 1700 * time.Millisecond
	MaximumTTL     = 10 * time.Second
	RenewalPeriod  = 200 * time.Millisecond
	RequestTimeout = 14 * time.Second
)

// LongTTL is the longest for which a stalled client counts on being ended after just its TTL.
const LongTTL = 5 * time.Second

// MostEmbargo is how much sooner than its TTL a session's records may start on their way to its heirs.
const MostEmbargo = 300 * time.Millisecond

// NarrowestLink is the fewest bytes a second at which a connection that is silent behind a large message counts as working.
const NarrowestLink = 64 << 10

// LargeAnswerBytes is the size from which an answer in JSON must be read within a minute.
const LargeAnswerBytes = 64 << 10

// Home checks a key of the form home/name and returns its home.
func Home(key string) (string, error) {
	if len(key) > KeyBytes {
		return "", fmt.Errorf("key is %d bytes; the limit is %d", len(key), KeyBytes)
	}
	home, name, _ := strings.Cut(key, "/")
	if home == "" || name == "" {
		return "", fmt.Errorf("key %q is not of the form home/name", key)
	}
	if !printable(key) {
		return "", fmt.Errorf("key %q is not UTF-8 text without control characters", key)
	}
	return home, nil
}

// Name checks the name of a controller, pool, bundle or home, which may be empty.
func Name(what, name string) error {
	if len(name) > NameBytes {
		return fmt.Errorf("%s is %d bytes; the limit is %d", what, len(name), NameBytes)
	}
	if !printable(name) {
		return errors.New(what + " is not UTF-8 text without control characters")
	}
	return nil
}

// AddressBytes bounds the address that a controller gives.
const AddressBytes = 256

// Address checks a controller's address, which may be empty.
func Address(address string) error {
	if len(address) > AddressBytes {
		return fmt.Errorf("address is %d bytes; the limit is %d", len(address), AddressBytes)
	}
	if !printable(address) {
		return errors.New("address is not UTF-8 text without control characters")
	}
	return nil
}

// Value checks the size of a value.
func Value(value []byte) error {
	if len(value) > ValueBytes {
		return fmt.Errorf("value is %d bytes; the limit is %d", len(value), ValueBytes)
	}
	return nil
}

// Expiry checks how long a record may be idle.
func Expiry(unownedSeconds, unwrittenSeconds uint32) error {
	if longest := time.Duration(max(unownedSeconds, unwrittenSeconds)) * time.Second; longest > LongestExpiry {
		return fmt.Errorf("an expiry of %v is over the limit of %v", longest, LongestExpiry)
	}
	return nil
}

// TTL checks the time that a session may stay silent.
func TTL(ttl time.Duration) error {
	if ttl < MinimumTTL || ttl > MaximumTTL {
		return fmt.Errorf("TTL %v is not between %v and %v", ttl, MinimumTTL, MaximumTTL)
	}
	return nil
}

func printable(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, unicode.IsControl)
}

// LeastFleetTTL is the shortest TTL to which a fleet with such a longest round trip may be set. Its owners then ride out two lost
// renewals in a row, and its voters a lost heartbeat. Links of 50 ms allow 0.8 s, and any allow the default.
func LeastFleetTTL(roundTrip time.Duration) time.Duration {
	return min(3*RenewalPeriod+RenewalPeriod/4+3*roundTrip, DefaultTTL).Truncate(time.Millisecond)
}
