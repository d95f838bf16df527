package lease

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strings"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// The keys of the table.
const (
	cellKey       = "c"
	episodePrefix = "e/"
	homePrefix    = "h/"
	hostsPrefix   = "i/"
	noticePrefix  = "m/"
	voidedPrefix  = "n/"
	recordPrefix  = "r/"
	sessionPrefix = "s/"
	valuePrefix   = "v/"
	receiptPrefix = "x/"
)

// The keys of savedTogether records share a piece of memory, and so do as many records of usualSavedBytes.
const savedTogether, usualSavedBytes = 128, 96

// If less than one in pickedParts of the records has changed, a sort is cheaper than a pass over all.
const pickedParts = 256

func numberedKey(prefix string, number uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(prefix), number))
}

func keyNumber(prefix, key string) (uint64, error) {
	if len(key) != len(prefix)+8 {
		return 0, fmt.Errorf("malformed key %q", key)
	}
	return binary.BigEndian.Uint64([]byte(key[len(prefix):])), nil
}

// detached copies a message so that it shares no memory with the log entry that it came in.
func detached[M any, P interface {
	*M
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}](message P) P {
	copied := P(new(M))
	if err := copied.UnmarshalVT(wire.Encode(message)); err != nil {
		panic(fmt.Errorf("lease: copy: %w", err))
	}
	return copied
}

// unsaved lists what has changed since the last checkpoint.
type unsaved struct {
	// copiedIn is one more than the round in which TakeChangedSessions last ran, or zero once any session may have changed.
	copiedIn uint64
	// uncopied names the sessions that have changed since then.
	uncopied []SessionID
	records  []*record
	// ordered says that the records are in key order, but for the latest.
	ordered  bool
	sessions map[SessionID]struct{}
}

func (u *unsaved) record(r *record) {
	if !r.unsaved {
		r.unsaved, u.records = true, append(u.records, r)
	}
}

func (u *unsaved) session(id SessionID) {
	u.sessions[id] = struct{}{}
	if u.copiedIn != 0 {
		u.uncopied = append(u.uncopied, id)
	}
}

// SaveSome implements replica.Gradual.
func (s *State) SaveSome() bool {
	u := &s.unsaved
	if s.orderUnsaved(); len(u.records) <= stepRecords {
		return false
	}
	s.saveRecords(u.records[:stepRecords])
	u.records = u.records[stepRecords:]
	return true
}

// orderUnsaved puts the changed records in key order, once for each checkpoint. The index of keys has that order already,
// and to pick them out of it is far cheaper than the sort that the store would need.
func (s *State) orderUnsaved() {
	u := &s.unsaved
	if u.ordered || len(u.records) < s.records.len()/pickedParts {
		return
	}
	changed := s.records.newSet()
	for _, r := range u.records {
		changed.add(r.slot)
	}
	// That leaves out the removed ones, of which there is nothing to save.
	u.records, u.ordered = s.ordered.appendPicked(u.records[:0], changed), true
}

func (s *State) saveRecords(records []*record) {
	// One piece of memory serves many keys and records, and one message serves all.
	var keys strings.Builder
	var encoded []byte
	var saved wire.SavedRecord
	var owner wire.Claim
	for i, r := range records {
		if i%warmedWrites == 0 {
			s.warmRecords(records[i:])
		}
		if r.unsaved = false; r.removed {
			continue
		}
		ahead := min(len(records)-i, savedTogether)
		key := func(prefix string) string {
			size := len(prefix) + len(r.key)
			if keys.Cap()-keys.Len() < size {
				keys = strings.Builder{}
				keys.Grow(size * ahead)
			}
			keys.WriteString(prefix)
			keys.WriteString(r.key)
			return keys.String()[keys.Len()-size:]
		}
		r.saveInto(&saved, &owner)
		saved.Episode = r.episode.savedNumber()
		size := saved.SizeVT()
		if len(encoded) < size {
			encoded = make([]byte, max(size, usualSavedBytes*ahead))
		}
		s.table.Set(key(recordPrefix), wire.EncodeInto(encoded[:size:size], &saved))
		encoded = encoded[size:]
		if r.valueUnsaved() {
			s.table.Set(key(valuePrefix), *s.values.of(r))
			s.values.forget(r)
		}
	}
}

// Save writes what has changed to the table.
func (s *State) Save() {
	s.orderUnsaved()
	s.saveRecords(s.unsaved.records)
	for id := range s.unsaved.sessions {
		if c := s.sessions[id]; c != nil {
			s.table.Set(numberedKey(sessionPrefix, uint64(id)), wire.Encode(c.SavedSession))
		} else {
			s.table.Delete(numberedKey(sessionPrefix, uint64(id)))
		}
	}
	s.unsaved = unsaved{sessions: map[SessionID]struct{}{}}
	s.records.sweep()
	for name, h := range s.homes {
		s.table.Set(homePrefix+name, wire.Encode(h.HomeState))
	}
	for i, block := range s.receipts.blocks {
		if number := s.receipts.first + uint64(i); number >= s.receipts.unsaved {
			s.table.Set(numberedKey(receiptPrefix, number), wire.Encode(block))
		}
	}
	s.receipts.unsaved = math.MaxUint64
	s.saveHistory()
	s.forgetNames()
	s.saved.Index = s.index
	s.table.Set(cellKey, wire.Encode(s.saved))
}

func (r *record) save() *wire.SavedRecord { return r.saveInto(&wire.SavedRecord{}, &wire.Claim{}) }

// saveInto overwrites both messages, and returns the first.
func (r *record) saveInto(saved *wire.SavedRecord, owner *wire.Claim) *wire.SavedRecord {
	*saved = wire.SavedRecord{
		Version: r.version, Fence: uint64(r.fence), Sequence: r.sequence, Bundle: r.bundle, Pool: r.pool, Origin: r.origin,
		Position: r.position, Quiet: r.quiet, Repeated: r.repeated, Inherited: r.inherited, Recalled: r.recalled,
		Successor: uint64(r.next.to), Bequeathed: r.next.inherits, Handed: r.next.handed, HandedBy: uint64(r.next.by), Balancing: r.next.balances, Balanced: r.balanced, Orphan: r.orphan, Owner: r.owner.saveInto(owner),
		Acquired: r.acquired, Provisional: r.provisional, LastOwner: uint64(r.lastOwner), Gathering: r.gathering, Together: r.together, ValueBytes: &r.size,
		Before: r.before, Refused: r.refused, Unanswered: r.unanswered, Withdrawn: r.withdrawn, TakenFrom: uint64(r.takenFrom),
		Addressed: r.addressed, FormerPool: r.formerPool, Relabelling: r.relabelling, Unheard: r.unheard, Pending: r.pending,
		Loan: r.loan.save(), Expiry: r.expiry.describe(), Aliases: r.aliases(), IsAlias: r.naming == pointing,
	}
	for _, waiter := range r.queue {
		saved.Queue = append(saved.Queue, waiter.save())
	}
	if r.parked != nil {
		saved.Owner, saved.Queue = r.parkedOwner(owner), r.parked.queue
	}
	return saved
}

func (c claim) save() *wire.Claim { return c.saveInto(&wire.Claim{}) }

func (c claim) saveInto(saved *wire.Claim) *wire.Claim {
	if c.session == nil {
		return nil
	}
	*saved = wire.Claim{Session: uint64(c.id), Acquire: c.acquire, Attachment: c.Attachment}
	return saved
}

func (w waiter) save() *wire.Claim {
	saved := w.claim.save()
	saved.Bundle, saved.Existing, saved.Recall, saved.Heir = w.bundle, w.existing, w.recall, w.heir
	saved.SharesLease = w.sharesLease
	return saved
}

func savedWaiter(c claim, saved *wire.Claim) waiter {
	return waiter{c, saved.Bundle, saved.Existing, saved.Recall, saved.Heir, saved.SharesLease}
}

// restore fills a new record, with its claims parked.
func (s *State) restore(r *record, saved *wire.SavedRecord) {
	r.version, r.fence, r.sequence, r.edit().pool, r.edit().origin = saved.Version, Fence(saved.Fence), saved.Sequence, saved.Pool, saved.Origin
	r.position, r.quiet, r.repeated, r.inherited = saved.Position, saved.Quiet, saved.Repeated, saved.Inherited
	r.recalled, r.edit().next, r.orphan = saved.Recalled, succession{SessionID(saved.Successor), saved.Bequeathed, saved.Handed, SessionID(saved.HandedBy), saved.Balancing}, saved.Orphan
	r.acquired, r.provisional, r.edit().lastOwner, r.gathering = saved.Acquired, saved.Provisional, SessionID(saved.LastOwner), saved.Gathering
	r.together, r.refused, r.edit().balanced = saved.Together, saved.Refused, saved.Balanced
	r.park(saved.Owner, saved.Queue)
	r.edit().unanswered, r.withdrawn, r.edit().takenFrom, r.addressed = saved.Unanswered, saved.Withdrawn, SessionID(saved.TakenFrom), saved.Addressed
	if saved.Before != nil {
		r.edit().before = detached(saved.Before)
	}
	if saved.Unheard != nil && saved.Owner != nil {
		r.edit().unheard = detached(saved.Unheard)
	}
	if saved.Pending != nil && s.has(provisionalGrants) {
		r.edit().pending = detached(saved.Pending)
	}
	if saved.FormerPool != nil {
		r.edit().formerPool = new(strings.Clone(*saved.FormerPool))
	}
	s.grants070 = s.grants070 || r.keepsGrant070()
	if saved.Relabelling != nil {
		r.setRelabelling(detached(saved.Relabelling))
	}
	r.edit().loan = savedLoan(saved.Loan)
	s.setExpiry(r, expiryOf(saved.Expiry))
	s.restoreNaming(r, saved)
	s.setBundle(r, saved.Bundle)
}

// Load replaces the state with what the table holds.
func (s *State) Load(table replica.Table, scan replica.Scanner) error {
	records := newRecordStore()
	*s = State{
		Cell: s.Cell, RevertWaits: s.RevertWaits, Chores: s.Chores, chronicle: &chronicle{},
		Unfit: s.Unfit, RegionOf: s.RegionOf, Unheard: s.Unheard, Missed: s.Missed, timer: s.timer, table: table, format: replica.CurrentFormat, saved: &wire.SavedCell{}, ordered: records.byKey(), owedLots: newOwedLots(), contested: records.byKey(), lent: records.byKey(),
		homes: map[string]*home{}, records: records, sessions: map[SessionID]*session{}, pools: map[string]*pool{},
		displaced: map[string]*recordIndex{}, changed: map[string]struct{}{},
		receipts: receipts{places: map[uint64]uint64{}, unsaved: math.MaxUint64},
		places:   map[string]int{},
		unsaved:  unsaved{sessions: map[SessionID]struct{}{}},
		voided:   voided{entries: map[voidedName]*wire.Voided{}},
	}
	// The order matters: records refer to the cell's counter, to homes, sessions and episodes.
	err := errors.Join(
		scan(cellKey, cellLoader(s.saved)),
		scan(homePrefix, s.loadHome), scan(sessionPrefix, s.loadSession), scan(episodePrefix, s.loadEpisode),
		scan(recordPrefix, s.loadRecord), scan(receiptPrefix, s.loadReceipts), scan(voidedPrefix, s.loadVoided),
		scan(noticePrefix, s.loadNotice), scan(hostsPrefix, s.loadHosts),
	)
	if err == nil && len(s.unsaved.records) > 0 {
		err = scan(valuePrefix, s.loadSize)
	}
	s.index = s.saved.Index
	if err == nil {
		s.timer.Loaded(s.index, s.Sessions, s.parkedSessions())
	}
	return err
}

func cellLoader(saved *wire.SavedCell) func(string, []byte) error {
	return func(_ string, cell []byte) error { return saved.UnmarshalVT(cell) }
}

func (s *State) loadHome(_ string, value []byte) error {
	state := &wire.HomeState{}
	if err := state.UnmarshalVT(value); err != nil {
		return err
	}
	state.Records, state.Bytes = 0, 0
	s.newHome(state)
	return nil
}

func (s *State) loadSession(key string, value []byte) error {
	saved := &wire.SavedSession{}
	id, err := keyNumber(sessionPrefix, key)
	if err := errors.Join(err, saved.UnmarshalVT(value), checkController(SessionID(id), saved.Controller)); err != nil {
		return fmt.Errorf("session %x: %w", id, err)
	}
	c := s.newSession(SessionID(id), saved)
	s.register(c)
	for _, notice := range saved.Notices {
		s.addNotice(c, notice)
	}
	return nil
}

func (s *State) loadRecord(key string, value []byte) error {
	key = key[len(recordPrefix):]
	saved := &wire.SavedRecord{}
	if err := saved.UnmarshalVT(value); err != nil {
		return fmt.Errorf("record %q: %w", key, err)
	}
	name, _, _ := strings.Cut(key, "/")
	h := s.homes[name]
	if h == nil || saved.Fence > s.saved.Fence {
		return fmt.Errorf("record %q has no home, or a fence above the cell's counter", key)
	}
	r := s.create(h, key)
	defer s.records.share()
	if s.account(r, 0, int(saved.GetValueBytes())); saved.ValueBytes == nil && saved.Version > 0 {
		s.unsaved.record(r)
	}
	r.edit().episode = s.history.find(saved.Episode)
	if s.restore(r, saved); !h.serving() {
		return nil
	}
	owner, queue := r.unpark()
	if owner != nil {
		r.owner = claim{s.claimant(owner), owner.Acquire}
	}
	for _, waiter := range queue {
		c := s.sessions[SessionID(waiter.Session)]
		if c == nil {
			return fmt.Errorf("record %q is awaited by a session that has ended", key)
		}
		r.edit().queue = append(r.edit().queue, savedWaiter(claim{c, waiter.Acquire}, waiter))
	}
	s.link(r)
	return nil
}

// claimant finds the owner of a saved record, or makes a stand-in for one that has ended.
func (s *State) claimant(owner *wire.Claim) *session {
	if c := s.sessions[SessionID(owner.Session)]; c != nil && c.Attachment == owner.Attachment {
		return c
	}
	if c := s.findEnded(owner); c != nil {
		return c
	}
	c := s.newSession(SessionID(owner.Session), &wire.SavedSession{Attachment: owner.Attachment})
	c.name, c.address = s.keptName(owner)
	c.ended, c.episode = true, s.history.endOf(c)
	s.addEnded(c)
	return c
}

func (s *State) loadReceipts(key string, value []byte) error {
	block := &wire.SavedReceipts{}
	number, err := keyNumber(receiptPrefix, key)
	if err := errors.Join(err, block.UnmarshalVT(value)); err != nil {
		return err
	}
	r := &s.receipts
	if len(r.blocks) == 0 {
		r.first = number
	}
	if len(block.Ids) != len(block.Results) || len(block.Ids) > receiptsPerBlock || number != r.first+uint64(len(r.blocks)) || number > math.MaxUint64/receiptsPerBlock/2 {
		return fmt.Errorf("receipt block %d is inconsistent", number)
	}
	r.blocks = append(r.blocks, block)
	for i, id := range block.Ids {
		r.places[id] = number*receiptsPerBlock + uint64(i)
	}
	return nil
}
