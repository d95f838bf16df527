package lease

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"example.com/kestrel/internal/wire"
)

// An acquire that its cancel has overtaken may be on its way for any length of time, as in a node
// that is paused. So the cancel leaves a mark that other work does not push out, as it would a receipt.
const (
	// A home names this many of a session's overtaken acquires. A floor on dates stands for the rest.
	maxVoided = 256
	// Past maxVoidedWeight names and floors, a cell lets names give way to floors. Only once it has
	// that many floors does it forget any: the oldest of the identities that have most, beginning with sessions that are not attached.
	maxVoidedWeight = 1 << 15
)

type voidedName struct {
	home    string
	session SessionID
}

func (n voidedName) key() string { return numberedKey(voidedPrefix+n.home+"/", uint64(n.session)) }

func nameOf(v *wire.Voided) voidedName { return voidedName{v.Home, SessionID(v.Session)} }

// voided is the acquires that were cancelled before they arrived.
type voided struct {
	entries map[voidedName]*wire.Voided
	weight  int
}

// refuse returns the answer to an acquire that must not apply, or nil.
func (v *voided) refuse(home string, operation *wire.Operation) *wire.Result {
	switch entry := v.entries[voidedName{home, SessionID(operation.Session)}]; {
	case entry == nil:
	case slices.Contains(entry.Acquires, requestOf(operation)):
		return cancelledID()
	case entry.Floor != 0 && operation.GetAcquire().Date <= entry.Floor:
		return &wire.Result{Code: wire.Code_CANCELLED, AskAgain: true, Detail: "the request is no newer than some that its session has cancelled"}
	}
	return nil
}

// void makes sure that an acquire never applies from now on.
func (s *State) void(h *home, session SessionID, identity string, cancel *wire.Cancel) {
	if s.receipts.find(cmp.Or(cancel.Operation, cancel.Acquire)) != nil {
		// It has arrived, and the horizon stops any attempt by that node that outlasts its receipt.
		s.voidCopies(s.sessions[session], cancel.Acquire)
		return
	}
	entry := s.takeVoided(voidedName{h.Name, session})
	if !slices.Contains(entry.Acquires, cancel.Acquire) {
		entry.Acquires, entry.Dates = append(entry.Acquires, cancel.Acquire), append(entry.Dates, cancel.Date)
	}
	entry.Index = s.index
	if s.has(sharedCancels) {
		entry.Identity = strings.Clone(identity)
	}
	s.putVoided(entry, maxVoided)
	s.trimVoided()
}

// voidCopies stops an acquire that a caller or a proxy has also sent through another node. Unlike a mark this ends with
// the attachment, so that a later session with the same token may use the ID.
func (s *State) voidCopies(c *session, acquire uint64) {
	if c == nil || !s.has(cancelsStopCopies) || slices.Contains(c.Cancelled, acquire) {
		return
	}
	c.Cancelled = append(c.Cancelled, acquire)
	c.Cancelled = c.Cancelled[max(len(c.Cancelled)-maxVoided, 0):]
	s.unsaved.session(c.id)
}

// refuseCopy returns the answer to an acquire that voidCopies has stopped, or nil.
func (s *State) refuseCopy(operation *wire.Operation) *wire.Result {
	if c := s.sessions[SessionID(operation.Session)]; c != nil && slices.Contains(c.Cancelled, requestOf(operation)) {
		return cancelledID()
	}
	return nil
}

func cancelledID() *wire.Result {
	return &wire.Result{Code: wire.Code_CANCELLED, Detail: "this request ID has been cancelled under this session token"}
}

// takeVoided removes an entry and returns it, or an empty one.
func (s *State) takeVoided(name voidedName) *wire.Voided {
	entry := s.voided.entries[name]
	if entry == nil {
		return &wire.Voided{Home: name.home, Session: uint64(name.session)}
	}
	delete(s.voided.entries, name)
	s.voided.weight -= 1 + len(entry.Acquires)
	s.table.Delete(name.key())
	return entry
}

// putVoided adds an entry, whose floor takes the place of all but its latest few names.
func (s *State) putVoided(entry *wire.Voided, names int) {
	if excess := len(entry.Acquires) - names; excess > 0 {
		entry.Floor = max(entry.Floor, slices.Max(entry.Dates[:excess]))
		entry.Acquires, entry.Dates = slices.Clone(entry.Acquires[excess:]), slices.Clone(entry.Dates[excess:])
	}
	s.voided.add(entry)
	s.table.Set(nameOf(entry).key(), wire.Encode(entry))
}

func (v *voided) add(entry *wire.Voided) {
	v.entries[nameOf(entry)] = entry
	v.weight += 1 + len(entry.Acquires)
}

// trimVoided makes room in one go for many more, since it looks at all entries.
func (s *State) trimVoided() {
	if s.voided.weight <= maxVoidedWeight {
		return
	}
	attached := func(entry *wire.Voided) int {
		if s.sessions[SessionID(entry.Session)] != nil {
			return 1
		}
		return 0
	}
	oldest := slices.SortedFunc(maps.Values(s.voided.entries), func(a, b *wire.Voided) int {
		return cmp.Or(attached(a)-attached(b), cmp.Compare(a.Index, b.Index), cmp.Compare(a.Session, b.Session), strings.Compare(a.Home, b.Home))
	})
	// An entry's depth is how many of its identity's would outlast it. The deepest go first.
	depths, kept := map[*wire.Voided]int{}, map[string]int{}
	for _, entry := range slices.Backward(oldest) {
		depths[entry] = kept[entry.Identity]
		kept[entry.Identity]++
	}
	slices.SortStableFunc(oldest, func(a, b *wire.Voided) int { return depths[b] - depths[a] })
	full := func() bool { return s.voided.weight > maxVoidedWeight*7/8 }
	for _, entry := range oldest {
		if full() && len(entry.Acquires) > 0 {
			s.putVoided(s.takeVoided(nameOf(entry)), 0)
		}
	}
	for _, entry := range oldest {
		if full() {
			s.takeVoided(nameOf(entry))
		}
	}
}

// voidedIn lists a home's entries.
func (s *State) voidedIn(h *home) (entries []*wire.Voided) {
	for name, entry := range s.voided.entries {
		if name.home == h.Name {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, func(a, b *wire.Voided) int { return cmp.Compare(a.Session, b.Session) })
	return entries
}

// installVoided takes the entries of a home that has moved here.
func (s *State) installVoided(h *home, entries []*wire.Voided) {
	for _, entry := range entries {
		if len(entry.Acquires) == len(entry.Dates) {
			entry = detached(entry)
			entry.Home, entry.Index = h.Name, s.index
			s.takeVoided(nameOf(entry))
			s.putVoided(entry, maxVoided)
		}
	}
	s.trimVoided()
}

func (s *State) loadVoided(_ string, value []byte) error {
	entry := &wire.Voided{}
	if err := entry.UnmarshalVT(value); err != nil {
		return err
	}
	s.voided.add(entry)
	return nil
}
