package lease

import (
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

const (
	// Beside its key and value, a record takes about this much on disk, and this much in memory: 128 bytes in its slab,
	// 10 to 21 in the hash table, and 4 to 8 in each of up to three indexes. TestTheCountedMemoryIsTheRealOne holds these to the heap.
	recordSavedBytes, recordIndexBytes = 64, 168
	// It takes so much more in a bundle, beside the label, with traits of its own, and with a parked acquire.
	bundledBytes, privateBytes, parkedBytes = 50, 280, 16
	receiptSavedBytes, receiptIndexBytes    = 20, 96
	// While a disk is only low, values may still grow to this size.
	smallValueBytes = 4 << 10
)

// sizes adds up all records' keys, values and the memory of their bundles, and all sessions' notices.
type sizes struct{ keys, values, bundles, notices, noticeBytes int }

// Use implements replica.Sized.
func (s *State) Use() replica.Use {
	records, receipts := s.records.len(), len(s.receipts.blocks)*receiptsPerBlock
	return replica.Use{
		Saved:     1 + s.sizes.values + 2*s.sizes.keys + records*recordSavedBytes + receipts*receiptSavedBytes + s.sizes.noticeBytes + s.sizes.notices*noticeSavedBytes,
		Index:     s.recordsMemory() + receipts*receiptIndexBytes + s.sizes.noticeBytes + s.sizes.notices*noticeIndexBytes,
		Preloaded: s.preloaded.bytes, Events: s.events.memory(), Past: s.chronicle.memory(),
	}
}

func (s *State) recordsMemory() int {
	store := s.records
	return s.sizes.keys + s.sizes.bundles + store.len()*recordIndexBytes + store.private*privateBytes + len(store.parkedAcquires)*parkedBytes +
		len(s.idleTimers.of)*idleTimerBytes + store.namingMemory()
}

func bundleMemory(label string) int {
	if label == "" {
		return 0
	}
	return bundledBytes + len(label)
}

// ValueBytes is the size of all the records' values.
func (s *State) ValueBytes() int { return s.sizes.values }

// MeanValueBytes is the mean size of the records' values.
func (s *State) MeanValueBytes() int { return s.sizes.values / max(s.records.len(), 1) }

// Confine implements replica.Sized.
func (s *State) Confine(allowed replica.Allowance) {
	s.preloaded.lacks = max(maxPreloadedBytes-allowed.Preloaded, 0)
	for s.events.memory() > allowed.Events {
		s.events.dropOldest()
	}
}

// Rereads implements replica.Selective.
func (*State) Rereads() string { return valuePrefix }

// Shortage is the one that the log last named, or nil.
func (s *State) Shortage() *wire.Shortage { return s.saved.Shortage }

func (s *State) setShortage(shortage *wire.Shortage) {
	if s.saved.Shortage = nil; shortage.Disk != wire.Shortage_ENOUGH || shortage.Memory {
		s.saved.Shortage = detached(shortage)
	}
}

// refuseRecord returns the answer to the creation of a record, if a voter lacks the disk or the memory for one.
func (s *State) refuseRecord() *wire.Result {
	switch short := s.saved.Shortage; {
	case short.GetMemory():
		return failure(wire.Code_FULL, "site %s has no memory for more records: delete some, or give it more", short.Site)
	case short.GetDisk() >= wire.Shortage_FULL:
		return s.diskFull()
	}
	return nil
}

// refusePage returns the answer to a page of a home that moves here or is restored, if a voter lacks the disk or the memory for it.
func (s *State) refusePage() *wire.Result {
	if s.saved.Shortage.GetDisk() != wire.Shortage_ENOUGH {
		return s.diskFull()
	}
	return s.refuseRecord()
}

// refuseGrowth returns the answer to a write, if a voter lacks the disk or the memory for its values.
func (s *State) refuseGrowth(mutations []*wire.Mutation) *wire.Result {
	disk := s.saved.Shortage.GetDisk()
	if disk == wire.Shortage_ENOUGH {
		return nil
	}
	growth, large := 0, false
	for _, m := range mutations {
		size := 0
		if r := s.records.find(m.Key); r != nil {
			size = int(r.size)
		}
		if growth -= size; !m.Delete {
			growth += len(m.Value)
			large = large || len(m.Value) > max(smallValueBytes, size)
		}
	}
	if growth > 0 && (large || disk >= wire.Shortage_FULL) {
		return s.diskFull()
	}
	return nil
}

func (s *State) diskFull() *wire.Result {
	return failure(wire.Code_FULL, "the disk of site %s is nearly full, so the cell takes no more data: delete records, or add space", s.saved.Shortage.Site)
}
