package client

import (
	"hash/maphash"
	"sync"
	"unique"
)

// routes is a router's memory. One goroutine applies the feed to it, and any may read it.
type routes struct {
	// homes has a *homeRoutes for each home whose snapshot has been whole.
	homes sync.Map
	// snapshots has those that are being loaded. Only the feed's goroutine uses it.
	snapshots map[string]routeTable
}

// routeTable goes by a hash of the key, which saves most of the memory. Two keys of a home of a million have
// the same hash in one router of 37 million, which then gives a wrong hint for one of them.
type routeTable map[uint64]routeEntry

var routeSeed = maphash.MakeSeed()

func hashKey(key string) uint64 { return maphash.String(routeSeed, key) }

// routeEntry has no owner once the lease with its fence has ended.
type routeEntry struct {
	fence Fence
	owner unique.Handle[routeOwner]
}

type routeOwner struct{ name, address string }

var noOwner unique.Handle[routeOwner]

func entryOf(record Record) routeEntry {
	if record.Owner == "" {
		return routeEntry{record.Fence, noOwner}
	}
	return routeEntry{record.Fence, unique.Make(routeOwner{record.Owner, record.OwnerAddress})}
}

// precedes orders what is known of one record: fence 7, the end of that lease, fence 9. A read may be ahead of the feed or behind it.
func (e routeEntry) precedes(other routeEntry) bool {
	return e.fence < other.fence || e.fence == other.fence && other.owner == noOwner
}

func (t routeTable) apply(changes []Change) {
	for _, change := range changes {
		hash, told := hashKey(change.Record.Key), entryOf(change.Record)
		switch known := t[hash]; {
		case change.Kind == Deleted && known.fence <= told.fence:
			delete(t, hash)
		case change.Kind != Deleted && known.precedes(told):
			t[hash] = told
		}
	}
}

// homeRoutes is one home's part. Its methods take nil for a home that has not been loaded.
type homeRoutes struct {
	mu    sync.RWMutex
	table routeTable
	// next, if anyone waits for it, is closed by the next change.
	next chan struct{}
}

func (r *routes) home(name string) *homeRoutes {
	found, _ := r.homes.Load(name)
	home, _ := found.(*homeRoutes)
	return home
}

func (r *routes) dropSnapshots() { r.snapshots = nil }

func (r *routes) apply(batch FeedBatch) {
	if batch.Kind != FeedSnapshot && batch.Kind != FeedSynced {
		if len(batch.Changes) > 0 {
			r.home(batch.Home).change(func(h *homeRoutes) { h.table.apply(batch.Changes) })
		}
		return
	}
	if r.snapshots == nil {
		r.snapshots = map[string]routeTable{}
	}
	if r.snapshots[batch.Home] == nil {
		r.snapshots[batch.Home] = routeTable{}
	}
	table := r.snapshots[batch.Home]
	if table.apply(batch.Changes); batch.Kind == FeedSynced {
		delete(r.snapshots, batch.Home)
		r.homes.LoadOrStore(batch.Home, &homeRoutes{})
		r.home(batch.Home).change(func(h *homeRoutes) { h.table = table })
	}
}

func (h *homeRoutes) change(do func(*homeRoutes)) {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if do(h); h.next != nil {
		close(h.next)
		h.next = nil
	}
}

// correct takes a read's word. It adds no record, since the feed may already have told of its deletion.
func (h *homeRoutes) correct(record Record) {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	hash, read := hashKey(record.Key), entryOf(record)
	if known, found := h.table[hash]; found && known.precedes(read) {
		h.table[hash] = read
	}
}

func (h *homeRoutes) changed() <-chan struct{} {
	if h == nil {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.next == nil {
		h.next = make(chan struct{})
	}
	return h.next
}

func (h *homeRoutes) find(key string) Route {
	if h == nil {
		return Route{}
	}
	h.mu.RLock()
	entry := h.table[hashKey(key)]
	h.mu.RUnlock()
	if entry.owner == noOwner {
		return Route{}
	}
	owner := entry.owner.Value()
	return Route{Owner: owner.name, Address: owner.address, Fence: entry.fence}
}
