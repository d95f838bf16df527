package lease

import "example.com/kestrel/internal/wire"

// A write to one of many records misses the caches five times in a row: at its receipt, at the hash of its key, twice at the
// record and at the key. Misses that do not depend on each other overlap. So the writes of an entry are looked up together,
// in one short loop for each step, before any is applied. That changes nothing but the time.

// warmedWrites is how many are looked up at once. What they touch fits the first cache.
const warmedWrites = 32

// warm reads the memory that some operations will need, up to warmedWrites of them.
func (s *State) warm(operations []*wire.Operation) {
	var ids [warmedWrites]uint64
	var hashes [warmedWrites]uint32
	count := 0
	for _, operation := range operations[:min(len(operations), warmedWrites)] {
		if mutations := operation.GetWrite().GetMutations(); len(mutations) > 0 {
			ids[count], hashes[count] = operation.Id, keyHash(mutations[0].Key)
			count++
		}
	}
	if count < 2 {
		return
	}
	var sum uint64
	for _, id := range ids[:count] {
		sum += s.receipts.places[id]
	}
	var few [warmedWrites]*record
	records := few[:0]
	for _, hash := range hashes[:count] {
		if i, found := s.records.byHash[hash]; found {
			records = append(records, s.records.at(i))
		}
	}
	s.warmed = sum
	s.warmRecords(records)
}

// warmRecords reads up to warmedWrites records, their keys, and where their values are.
func (s *State) warmRecords(records []*record) {
	records = records[:min(len(records), warmedWrites)]
	var sum uint64
	for _, r := range records {
		sum += uint64(len(r.key)) + uint64(r.size)
	}
	for _, r := range records {
		if r.key != "" {
			sum += uint64(r.key[0]) + uint64(r.key[len(r.key)-1])
		}
		if r.inMemory() {
			sum += uint64(len(*s.values.of(r)))
		}
	}
	s.warmed += sum
}
