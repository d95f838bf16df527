package lease

import "strings"

// Every record comes and goes, and every value changes, through this file.

// keptValue is one more than a place in keptValues, or zero for a value that only the table has.
// A value that is kept has changed since the table was last told, unless it has preloadedBit.
type keptValue uint32

const preloadedBit keptValue = 1 << 31

func (r *record) inMemory() bool     { return r.kept != 0 }
func (r *record) preloaded() bool    { return r.kept&preloadedBit != 0 }
func (r *record) valueUnsaved() bool { return r.inMemory() && !r.preloaded() }

// keptValues holds the values that are in memory. Few records have one, so they have no field for it.
type keptValues struct {
	list fifo[[]byte]
	free []keptValue
}

func (k *keptValues) of(r *record) *[]byte { return k.list.at(int(r.kept&^preloadedBit) - 1) }

// keep takes a value that the table does not have.
func (k *keptValues) keep(r *record, value []byte) {
	if last := len(k.free) - 1; !r.inMemory() && last >= 0 {
		r.kept, k.free = k.free[last], k.free[:last]
	} else if !r.inMemory() {
		k.list.push(nil)
		r.kept = keptValue(k.list.len())
	}
	r.kept &^= preloadedBit
	*k.of(r) = value
}

// preload takes a value that has been read from the table.
func (k *keptValues) preload(r *record, value []byte) {
	k.keep(r, value)
	r.kept |= preloadedBit
}

// forget drops a record's value, and with the last one all the memory.
func (k *keptValues) forget(r *record) {
	if !r.inMemory() {
		return
	}
	*k.of(r) = nil
	k.free, r.kept = append(k.free, r.kept&^preloadedBit), 0
	if len(k.free) == k.list.len() {
		*k = keptValues{}
	}
}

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
	r.commit()
	s.setBundle(r, "")
	r.setRelabelling(nil)
	r.noteRemoved()
	s.setExpiry(r, expiry{})
	s.records.setNaming(r, unnamed, nil)
	s.ordered.Delete(r)
	s.records.remove(r)
	s.values.forget(r)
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
	if r.inMemory() {
		return *s.values.of(r)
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
	if r.expiry.set() {
		s.idleTimers.restart(r)
	}
	s.account(r, 0, len(value))
	s.values.keep(r, value)
	s.unsaved.record(r)
}

// clearValue makes a record one that has never been written.
func (s *State) clearValue(r *record) {
	s.table.Delete(r.valueKey())
	s.values.forget(r)
	s.account(r, 0, 0)
	s.setExpiry(r, expiry{})
	s.records.setNaming(r, unnamed, nil)
	r.version = 0
}
