package lease

import "strings"

// Every record comes and goes, and every value changes, through this file.

// valuePlace says where the value of a written record is.
type valuePlace uint8

const (
	inTable valuePlace = iota
	// unsavedValue is in State.values, and has changed since the table was last told.
	unsavedValue
	// preloadedValue is in both.
	preloadedValue
)

func (r *record) valueKey() string { return valuePrefix + r.key }

// create adds an empty, unowned record.
func (s *State) create(h *home, key string) *record {
	r := s.records.add(h, strings.Clone(key))
	s.ordered.ReplaceOrInsert(r)
	s.account(r, 1, 0)
	return r
}

func (s *State) remove(r *record) {
	s.unlink(r)
	s.setBundle(r, "")
	r.setRelabelling(nil)
	r.noteRemoved()
	s.ordered.Delete(r)
	s.records.remove(r)
	s.forgetValue(r)
	s.account(r, -1, 0)
	s.table.Delete(r.valueKey())
	s.table.Delete(recordPrefix + r.key)
}

// account is the hook for whatever must follow the records and their values: sizes, and the meters of quotas. It is called
// when a record comes (1), goes (-1) or gets another value (0), by an entry, a move or a load, with the value's new size.
func (s *State) account(r *record, records, valueBytes int) {
	h, keys, growth := r.home, records*len(r.key), valueBytes-int(r.size)
	r.size = uint32(valueBytes)
	s.sizes.keys += keys
	s.sizes.values += growth
	h.Records += uint64(records)
	h.Bytes += uint64(growth)
	h.meter(r.key, records, keys+growth)
}

func (s *State) value(r *record) []byte {
	if r.version == 0 {
		return nil
	}
	if r.valueIs != inTable {
		return s.values[r.slot]
	}
	value, found := s.table.Get(r.valueKey())
	if !found {
		panic("lease: a written record has no value")
	}
	return value
}

// setValue keeps a value out of the table until the next checkpoint, which a later one may overtake.
func (s *State) setValue(r *record, value []byte) {
	if value == nil {
		value = []byte{}
	}
	s.account(r, 0, len(value))
	s.keepValue(r, value, unsavedValue)
	s.unsaved.record(r)
}

// clearValue makes a record one that has never been written.
func (s *State) clearValue(r *record) {
	s.table.Delete(r.valueKey())
	s.forgetValue(r)
	s.account(r, 0, 0)
	r.version = 0
}

func (s *State) keepValue(r *record, value []byte, place valuePlace) {
	if s.values == nil {
		s.values = map[slot][]byte{}
	}
	s.values[r.slot], r.valueIs = value, place
}

// forgetValue drops the copy in memory. A map does not shrink, so the last one takes the map with it.
func (s *State) forgetValue(r *record) {
	if r.valueIs == inTable {
		return
	}
	r.valueIs = inTable
	if delete(s.values, r.slot); len(s.values) == 0 {
		s.values = nil
	}
}
