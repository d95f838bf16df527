package lease

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// slabRecords fill 32 KiB, which the runtime allocates with nothing to spare.
const slabRecords = 256

// A slot is where a record lies in its store. Indexes hold slots, which are half the size of pointers and mean
// nothing to the collector. Replicas differ in their slots, so no answer may depend on one.
type slot uint32

type slab struct {
	records *[slabRecords]record
	used    int
}

// recordStore holds a cell's records, and finds them by key. A record never moves.
type recordStore struct {
	slabs []slab
	// free lists the slots that new records may take, and removed those that something may point to until the next checkpoint.
	free, removed []slot
	// byHash finds a record by the hash of its key. Those whose hash was taken when they came are in collided.
	byHash   map[uint32]slot
	collided map[string]slot
	sharing
	parking
	aliasing
}

func newRecordStore() *recordStore {
	return &recordStore{byHash: map[uint32]slot{}, collided: map[string]slot{}}
}

func keyHash(key string) uint32 { return uint32(xxhash.Sum64String(key)) }

func (s *recordStore) len() int { return len(s.byHash) + len(s.collided) }

func (s *recordStore) at(i slot) *record { return &s.slabs[i/slabRecords].records[i%slabRecords] }

// find returns nil if no record has the key.
func (s *recordStore) find(key string) *record {
	if i, found := s.byHash[keyHash(key)]; found {
		if r := s.at(i); r.key == key {
			return r
		}
	}
	if i, found := s.collided[key]; found {
		return s.at(i)
	}
	return nil
}

// add makes a record for a key that has none. It keeps the string.
func (s *recordStore) add(h *home, key string) *record {
	if len(s.free) == 0 {
		s.addSlab()
	}
	i := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	s.slabs[i/slabRecords].used++
	r := s.at(i)
	r.key, r.slot = key, i
	s.own(r, &likeness{home: h})
	s.beginEdit(r)

	hash := keyHash(key)
	if _, taken := s.byHash[hash]; taken {
		s.collided[key] = i
	} else {
		s.byHash[hash] = i
	}
	return r
}

func (s *recordStore) addSlab() {
	number := slices.IndexFunc(s.slabs, func(each slab) bool { return each.records == nil })
	if number < 0 {
		number, s.slabs = len(s.slabs), append(s.slabs, slab{})
	}
	s.slabs[number].records = new([slabRecords]record)
	for i := slabRecords - 1; i >= 0; i-- {
		s.free = append(s.free, slot(number*slabRecords+i))
	}
}

// remove frees a record's key. The record itself can be read until the next sweep.
func (s *recordStore) remove(r *record) {
	if _, collided := s.collided[r.key]; collided {
		delete(s.collided, r.key)
	} else {
		delete(s.byHash, keyHash(r.key))
	}
	s.forgetAcquire(r)
	r.removed, s.removed = true, append(s.removed, r.slot)
}

// sweep frees the slots of removed records, and the slabs that are then empty.
func (s *recordStore) sweep() {
	s.share()
	s.parkedOwners = nil
	emptied := false
	for _, i := range s.removed {
		r, in := s.at(i), &s.slabs[i/slabRecords]
		if !r.shared {
			s.private--
		}
		*r = record{}
		if in.used--; in.used == 0 {
			in.records, emptied = nil, true
		}
	}
	s.free, s.removed = append(s.free, s.removed...), nil
	if emptied {
		s.free = slices.Clone(slices.DeleteFunc(s.free, func(i slot) bool { return s.slabs[i/slabRecords].records == nil }))
	}
}

// slotSet has a bit for each slot of a store.
type slotSet []uint64

func (s *recordStore) newSet() slotSet { return make(slotSet, len(s.slabs)*slabRecords/64) }

func (s slotSet) add(i slot)      { s[i/64] |= 1 << (i % 64) }
func (s slotSet) has(i slot) bool { return s[i/64]&(1<<(i%64)) != 0 }
