package relays

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/experiments/relays/wire"
)

const (
	// rollBytes bounds a roll's rows, so that a call that carries it fits in a datagram.
	rollBytes = 1030

	codeBits     = 2
	codesPerByte = 8 / codeBits
	lastCode     = 1<<codeBits - 1
	// onTime is the code of a session that has renewed as often as most have since it was enrolled.
	onTime = 2
)

// rolls abbreviates one relay's digests for one cell.
type rolls struct {
	current []*roll
	// debt counts the renewals that were listed in full, and that new rolls would have spared.
	debt int
	// sent holds the recent calls by their hashes.
	sent map[uint64]*call
}

type roll struct {
	name    uint64
	encoded *wire.Roll
	rows    []row
	entries []*relayed
	// trusted says until when each voter is taken to have the roll.
	trusted map[string]time.Duration
}

type call struct {
	*wire.RollCall
	roll   *roll
	sentAt time.Duration
}

// digest returns the calls for the renewals that are due, and the rows that no call stands for.
func (r *rolls) digest(now time.Duration, entries []*relayed) (calls []*call, listed []row) {
	// New rolls cost about as much as listing every session twice, so they wait until that is lost.
	if r.debt >= len(entries) && (len(r.current) == 0 || r.debt >= 2*len(entries)) {
		r.enroll(now, entries)
	}
	maps.DeleteFunc(r.sent, func(_ uint64, old *call) bool { return now-old.sentAt > forgetAfter })
	for _, roll := range r.current {
		if made := roll.call(now); made != nil {
			calls, r.sent[hashCall(made.RollCall)] = append(calls, made), made
		}
	}
	for _, entry := range entries {
		switch {
		case entry.called || !entry.due(now):
			entry.called = false
		default:
			if listed = append(listed, row{session: entry.session, sequence: entry.renewal, weak: entry.unproven, slow: entry.slow}); entry.enrollable(now) {
				r.debt++
			}
		}
	}
	return calls, listed
}

// enrollable leaves out the sessions that are cut off, which are few. Slow ones may be all, just when bytes are dear.
func (e *relayed) enrollable(now time.Duration) bool {
	return e.due(now) && e.unproven == e.slow && e.goneAt < e.attachment
}

// enroll replaces the rolls.
func (r *rolls) enroll(now time.Duration, entries []*relayed) {
	if r.sent == nil {
		r.sent = map[uint64]*call{}
	}
	r.current, r.debt = nil, 0
	size := rollBytes
	for _, entry := range entries {
		if !entry.enrollable(now) {
			continue
		}
		item := row{session: entry.session, sequence: entry.renewal, standing: entry.standing}
		if size += item.size(); size > rollBytes {
			r.current, size = append(r.current, &roll{trusted: map[string]time.Duration{}}), item.size()
		}
		last := r.current[len(r.current)-1]
		last.rows, last.entries = append(last.rows, item), append(last.entries, entry)
	}
	for _, roll := range r.current {
		roll.encoded = encodeRoll(roll.rows)
		encoded, _ := roll.encoded.MarshalVT() // Lists of numbers cannot fail.
		roll.name = xxhash.Sum64(encoded)
	}
}

// age is how many renewals most of the roll's sessions have made since it was written. Going by the clock
// instead would void the roll whenever all its renewals become late together.
func (r *roll) age(now time.Duration) uint64 {
	ages := make([]uint64, 0, len(r.rows))
	for i, entry := range r.entries {
		if entry.due(now) {
			ages = append(ages, entry.renewal-r.rows[i].sequence)
		}
	}
	if len(ages) == 0 {
		return 0
	}
	slices.Sort(ages)
	return ages[len(ages)/2]
}

// call codes the renewals that are as the roll foresees them. It is nil if there are none.
func (r *roll) call(now time.Duration) *call {
	var slow []byte
	age := r.age(now)
	codes, called := make([]byte, (len(r.rows)+codesPerByte-1)/codesPerByte), false
	for i, entry := range r.entries {
		code := entry.renewal - r.rows[i].sequence - age + onTime
		if entry.enrollable(now) && entry.standing == r.rows[i].standing && 0 < code && code <= lastCode {
			codes[i/codesPerByte] |= byte(code) << (i % codesPerByte * codeBits)
			entry.called, called = true, true
			if entry.slow {
				slow = setBit(slow, i)
			}
		}
	}
	if !called {
		return nil
	}
	return &call{&wire.RollCall{Name: r.name, Age: age, Codes: codes, Slow: slow}, r, now}
}

// callsFor returns the calls as one voter needs them.
func callsFor(now time.Duration, site string, calls []*call) []*wire.RollCall {
	encoded := make([]*wire.RollCall, len(calls))
	for i, c := range calls {
		if encoded[i] = c.RollCall; now >= c.roll.trusted[site] {
			encoded[i] = &wire.RollCall{Name: c.Name, Age: c.Age, Codes: c.Codes, Slow: c.Slow, Roll: c.roll.encoded}
		}
	}
	return encoded
}

// answered tallies each acknowledgement that an answer stands for.
func (r *rolls) answered(now time.Duration, site string, ack *wire.DigestAck, answer *wire.RollAnswer) {
	c := r.sent[answer.Call]
	if c == nil {
		return
	}
	if answer.Unknown {
		delete(c.roll.trusted, site)
		return
	}
	c.roll.trusted[site] = now + rollTrustedFor
	for i, item := range calledRows(c.roll.rows, c.RollCall) {
		if !hasBit(answer.Except, i) {
			c.roll.entries[i].add(site, ack, item)
		}
	}
}

func setBit(bits []byte, i int) []byte {
	for len(bits) <= i/8 {
		bits = append(bits, 0)
	}
	bits[i/8] |= 1 << (i % 8)
	return bits
}

func hasBit(bits []byte, i int) bool { return i/8 < len(bits) && bits[i/8]&(1<<(i%8)) != 0 }

// calledRows yields the renewals that a call stands for, each with its place on the roll.
func calledRows(rows []row, c *wire.RollCall) iter.Seq2[int, row] {
	return func(yield func(int, row) bool) {
		for i, item := range rows[:min(len(rows), len(c.Codes)*codesPerByte)] {
			code := uint64(c.Codes[i/codesPerByte] >> (i % codesPerByte * codeBits) & lastCode)
			if item.sequence += c.Age + code - onTime; code != 0 && !yield(i, item) {
				return
			}
		}
	}
}

func hashCall(c *wire.RollCall) uint64 {
	encoded := binary.LittleEndian.AppendUint64(make([]byte, 0, 64), c.Name)
	return xxhash.Sum64(append(binary.LittleEndian.AppendUint64(encoded, c.Age), c.Codes...))
}

func encodeRoll(rows []row) *wire.Roll {
	r := &wire.Roll{}
	for _, item := range rows {
		r.Sessions, r.Sequences = append(r.Sessions, item.session), append(r.Sequences, item.sequence)
		r.Attachments, r.Newest, r.Barriers = append(r.Attachments, item.attachment), append(r.Newest, item.newest), append(r.Barriers, item.barrier)
	}
	return r
}

// rowsOf is nil for a roll that is missing or malformed.
func rowsOf(r *wire.Roll) (rows []row) {
	n := len(r.GetSessions())
	if n == 0 || len(r.Sequences) != n || len(r.Attachments) != n || len(r.Newest) != n || len(r.Barriers) != n {
		return nil
	}
	for i, session := range r.Sessions {
		rows = append(rows, row{session: session, sequence: r.Sequences[i], standing: standing{r.Attachments[i], r.Newest[i], r.Barriers[i]}})
	}
	return rows
}
