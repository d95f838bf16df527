package sidecar

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"example.com/kestrel/client"
)

// protocol changes only if a program that follows the manual would break.
// revision counts its additions, which a library may use once the greeting has named them.
const protocol, revision = 1, 1

// leaseName is how both sides name a lease.
type leaseName struct {
	Key   string       `json:"key"`
	Fence client.Fence `json:"fence"`
}

func nameOf(lease *client.Lease) leaseName { return leaseName{lease.Key(), lease.Fence()} }

type mutation struct {
	leaseName
	Value     []byte       `json:"value"`
	IfVersion *uint64      `json:"if_version"`
	Expiry    *expiry      `json:"expiry"`
	Aliases   *aliasChange `json:"aliases"`
}

func (m *mutation) options() (options []client.WriteOption) {
	if m.IfVersion != nil {
		options = append(options, client.IfVersion(*m.IfVersion))
	}
	if m.Expiry != nil {
		options = append(options, client.Expires(*m.Expiry.times()))
	}
	if m.Aliases != nil {
		options = append(options, client.Aliasing(*m.Aliases.change()))
	}
	return options
}

type expiry struct {
	UnownedSeconds   uint32 `json:"unowned_seconds"`
	UnwrittenSeconds uint32 `json:"unwritten_seconds"`
}

func expiryOf(times client.Expiry) expiry {
	return expiry{uint32(times.Unowned / time.Second), uint32(times.Unwritten / time.Second)}
}

// times is nil for nil.
func (e *expiry) times() *client.Expiry {
	if e == nil {
		return nil
	}
	return &client.Expiry{Unowned: time.Duration(e.UnownedSeconds) * time.Second, Unwritten: time.Duration(e.UnwrittenSeconds) * time.Second}
}

// request has the fields of all calls.
type request struct {
	ID        uint64 `json:"id"`
	Call      string `json:"call"`
	TimeoutMs uint32 `json:"timeout_ms"`
	ClockUs   int64  `json:"clock_us"`
	Read      uint64 `json:"read"`

	Name     string `json:"name"`
	TTLMs    uint32 `json:"ttl_ms"`
	Pool     string `json:"pool"`
	Capacity int    `json:"capacity"`
	Failback bool   `json:"failback"`
	Declines bool   `json:"declines"`
	Address  string `json:"address"`
	PID      int    `json:"pid"`

	Revision   int      `json:"revision"`
	Unanswered []string `json:"unanswered"`

	mutation
	Mutations []struct {
		mutation
		Delete bool `json:"delete"`
	} `json:"mutations"`
	Wait         bool                    `json:"wait"`
	IfExists     bool                    `json:"if_exists"`
	Bundle       string                  `json:"bundle"`
	Records      map[string][]byte       `json:"records"`
	To           string                  `json:"to"`
	AliasesByKey map[string]*aliasChange `json:"aliases_by_key"`

	Prefix string  `json:"prefix"`
	Owner  string  `json:"owner"`
	Values bool    `json:"values"`
	After  *uint64 `json:"after"`

	Cursor      client.Cursor `json:"cursor"`
	FromNow     bool          `json:"from_now"`
	OwnersOnly  bool          `json:"owners_only"`
	EveryStatus bool          `json:"every_status"`

	Query   query            `json:"query"`
	Amounts map[string]int64 `json:"amounts"`
	Host    host             `json:"host"`
	IDs     []string         `json:"ids"`
	Hosts   []hostReport     `json:"hosts"`
	AgeMs   uint32           `json:"age_ms"`

	received stopwatch
}

// parse returns a request even with an error, with its ID if that could be read.
func parse(line []byte) (*request, error) {
	r := &request{received: startStopwatch()}
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(r); err != nil {
		return r, invalidf("%v", err)
	}
	if len(bytes.TrimSpace(line[decoder.InputOffset():])) > 0 {
		return r, invalidf("a line holds one request")
	}
	if !utf8.Valid(line) {
		return r, invalidf("the request is not UTF-8")
	}
	return r, nil
}

type grant struct {
	leaseName
	Value   []byte `json:"value"`
	Version uint64 `json:"version"`
	Bundle  string `json:"bundle"`
	Pushed  bool   `json:"pushed"`
	Doubt   bool   `json:"doubt"`
	// Lost is set in an answer whose lease has been lost already.
	Lost bool `json:"lost,omitempty"`
	// Reserved is set if the record is a reservation.
	Reserved *reserved `json:"reserved,omitempty"`
	Aliases  []string  `json:"aliases,omitempty"`
}

type reserved struct {
	Host    string           `json:"host"`
	Amounts map[string]int64 `json:"amounts"`
}

func grantOf(lease *client.Lease, doubt bool) grant {
	value, version := lease.Value()
	g := grant{nameOf(lease), notNull(value), version, lease.Bundle(), lease.Pushed(), doubt, false, nil, lease.Aliases()}
	if host, amounts := lease.Reserved(); amounts != nil {
		g.Reserved = &reserved{host, amounts}
	}
	return g
}

type record struct {
	leaseName
	Value   []byte   `json:"value"`
	Version uint64   `json:"version"`
	Owner   string   `json:"owner"`
	Address string   `json:"owner_address,omitempty"`
	Bundle  string   `json:"bundle"`
	Pool    string   `json:"pool"`
	Queue   []string `json:"queue"`
	Expiry  expiry   `json:"expiry,omitzero"`
	Aliases []string `json:"aliases,omitempty"`
	IsAlias bool     `json:"is_alias,omitempty"`
}

func recordOf(r client.Record) record {
	return record{leaseName{r.Key, r.Fence}, notNull(r.Value), r.Version, r.Owner, r.OwnerAddress, r.Bundle, r.Pool, notNull(r.Queue), expiryOf(r.Expiry), r.Aliases, r.IsAlias}
}

func notNull[T any](items []T) []T {
	if items == nil {
		return []T{}
	}
	return items
}

// object is for messages that are too rare to need a type.
type object = map[string]any

type leaseEvent struct {
	Event client.EventKind `json:"event"`
	leaseName
}

// answer has an item of a stream, or ends its call with a result or an error.
type answer struct {
	ID      uint64 `json:"id"`
	Item    any    `json:"item,omitempty"`
	Result  any    `json:"result,omitempty"`
	Error   string `json:"error,omitempty"`
	Message string `json:"message,omitempty"`
}

// errorNames has the more exact errors first.
var errorNames = []struct {
	kind error
	name string
}{
	{client.ErrVersionMismatch, "version_mismatch"},
	{client.ErrExists, "exists"},
	{client.ErrDenied, "denied"},
	{client.ErrOverQuota, "over_quota"},
	{client.ErrAliasTaken, "alias_taken"},
	{client.ErrNoNumber, "no_number"},
	{client.ErrCompacted, "compacted"},
	{client.ErrFenced, "fenced"},
	{client.ErrHeld, "held"},
	{client.ErrNotFound, "not_found"},
	{client.ErrInvalid, "invalid"},
	{client.ErrRefused, "refused"},
}

func answerOf(id uint64, result any, err error) answer {
	if err == nil {
		return answer{ID: id, Result: result}
	}
	for _, known := range errorNames {
		if errors.Is(err, known.kind) {
			return answer{ID: id, Error: known.name, Message: err.Error()}
		}
	}
	return answer{ID: id, Error: "unknown", Message: err.Error()}
}

func invalidf(format string, args ...any) error {
	return fmt.Errorf("%w: %s", client.ErrInvalid, fmt.Sprintf(format, args...))
}

func milliseconds(count uint32) time.Duration { return time.Duration(count) * time.Millisecond }
