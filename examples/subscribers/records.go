package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"example.com/kestrel/client"
)

// All records of a subscriber begin with the key of its ID in this space. So every site can name
// them, one prefix in a certificate covers them, and they share a home, as a bundle must.
//
//	subscribers.38/123456789/profile    has no owner, except while it is changed
//	subscribers.38/123456789/session    these exist while the subscriber is attached,
//	subscribers.38/123456789/hop/00     and move as one bundle
const subscribers = client.Space("subscribers")

// maxHops keeps the hops' keys in the chain's order.
const maxHops = 100

// ID is a subscriber's number.
type ID string

var idPattern = regexp.MustCompile(`^[0-9]{1,15}$`)

// ParseID refuses what could name another subscriber's keys.
func ParseID(text string) (ID, error) {
	if !idPattern.MatchString(text) {
		return "", fmt.Errorf("%w: a subscriber's ID is 1 to 15 digits, not %q", client.ErrInvalid, text)
	}
	return ID(text), nil
}

func (id ID) profileKey() string  { return subscribers.Key(string(id)) + "/profile" }
func (id ID) sessionKey() string  { return subscribers.Key(string(id)) + "/session" }
func (id ID) hopPrefix() string   { return subscribers.Key(string(id)) + "/hop/" }
func (id ID) hopKey(i int) string { return fmt.Sprintf("%s%02d", id.hopPrefix(), i) }

func isSession(key string) bool { return strings.HasSuffix(key, "/session") }

// Profile is what a subscriber pays for.
type Profile struct {
	Phone string `json:"phone,omitempty"`
	Chain []Hop  `json:"chain"`
}

// Hop is one service that a subscriber's traffic passes through.
type Hop struct {
	Service string `json:"service"`
	Rules   string `json:"rules,omitempty"`
	// Cores is how many the service wants for itself, and Host where it has got them.
	Cores int64  `json:"cores,omitempty"`
	Host  string `json:"-"`
}

// Session is the state of an attached subscriber.
type Session struct {
	Subscriber ID     `json:"subscriber"`
	UsedBytes  uint64 `json:"used_bytes"`
}

// readBundle relies on a bundle being whole before any work on it begins.
func readBundle(lease *client.Lease) (session Session, chain []Hop, err error) {
	for _, mate := range lease.Mates() {
		value, _ := mate.Value()
		var problem error
		if mate == lease {
			session, problem = decode[Session](value)
		} else {
			var hop Hop
			hop, problem = decode[Hop](value)
			chain = append(chain, hop)
		}
		err = errors.Join(err, problem)
	}
	return session, chain, err
}

func encode[T Profile | Hop | Session](value T) []byte {
	encoded, _ := json.Marshal(value) // These types cannot fail.
	return encoded
}

// decode ignores fields that it does not know, so that an older controller can inherit from a newer.
func decode[T Profile | Hop | Session](encoded []byte) (value T, err error) {
	err = json.Unmarshal(encoded, &value)
	return value, err
}
