package route

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/stream"
)

// Resolver asks the directory for what a Table lacks, and puts the answer in that table.
type Resolver interface {
	// ResolveHome is called for a home that is missing from the table or from the cell that the
	// table names. Its error wraps ErrUnknownHome if the directory says that there is none.
	ResolveHome(ctx context.Context, home string) error
	// After ResolveHomes the table has every home with the prefix that had records when the call
	// began, and after ResolveCells every cell that had a home. Their errors wrap ErrRefused.
	ResolveHomes(ctx context.Context, prefix string) error
	ResolveCells(ctx context.Context) error
	// Founding lists the cells that are not yet in service, as far as the directory has said.
	Founding() []group.ID
}

type placement struct {
	cell  group.ID
	epoch uint64
}

// Table is a node's map of homes and groups. It implements group.Roster, never blocks, and is safe
// for concurrent use. Slices passed in or handed out must not be changed.
type Table struct {
	mu       sync.RWMutex
	homes    map[string]placement
	groups   map[group.ID]stream.Members
	retired  map[group.ID]bool
	resolver Resolver
}

// NewTable returns an empty table.
func NewTable() *Table {
	return &Table{homes: map[string]placement{}, groups: map[group.ID]stream.Members{}, retired: map[group.ID]bool{}}
}

// SetResolver sets who is asked about homes that the table cannot find.
func (t *Table) SetResolver(resolver Resolver) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.resolver = resolver
}

// SetHome records where a home is, unless a place with a higher epoch is known.
func (t *Table) SetHome(home string, cell group.ID, epoch uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if epoch >= t.homes[home].epoch {
		t.homes[home] = placement{cell, epoch}
	}
}

// Home returns the cell that stores a home.
func (t *Table) Home(home string) (cell group.ID, known bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	place, known := t.homes[home]
	return place.cell, known
}

func (t *Table) places(home string, cell group.ID) bool {
	known, _ := t.Home(home)
	return known == cell
}

// firstAt reports whether a cell is the first that a home was given to.
func (t *Table) firstAt(home string, cell group.ID) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.homes[home] == placement{cell, directory.FirstEpoch}
}

// Homes returns the known homes for which match is true, by cell.
func (t *Table) Homes(match func(home string) bool) map[group.ID][]string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	found := map[group.ID][]string{}
	for home, place := range t.homes {
		if match(home) {
			found[place.cell] = append(found[place.cell], home)
		}
	}
	return found
}

// Voters returns a group's voters and the log index of that membership, or nil for an unknown group.
func (t *Table) Voters(id group.ID) (sites []string, index uint64) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	known := t.groups[id]
	if known.Voters == nil {
		return known.Suggested, 0
	}
	return known.Voters, known.Index
}

// Learn records a membership unless a later one is known. Founding voters have index zero.
func (t *Table) Learn(id group.ID, sites []string, index uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if known := t.groups[id]; len(sites) > 0 && index >= known.Index {
		t.groups[id] = stream.Members{Voters: slices.Clone(sites), Index: index, Suggested: known.Suggested}
	}
}

// Suggest names sites that may vote in a group, such as those that its parent desires. They are
// tried beside the learned voters, which may all have been replaced.
func (t *Table) Suggest(id group.ID, sites []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if known := t.groups[id]; len(sites) > 0 {
		known.Suggested = sites
		t.groups[id] = known
	}
}

// Retire records that a cell has ended for ever, and its leases with it.
func (t *Table) Retire(cell group.ID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.retired[cell] = true
}

// Retired reports whether a cell has ended for ever.
func (t *Table) Retired(cell group.ID) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.retired[cell]
}

// Cells returns every known cell that is not retired, in order.
func (t *Table) Cells() []group.ID {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var cells []group.ID
	for id := range t.groups {
		if id.IsCell() && !t.retired[id] {
			cells = append(cells, id)
		}
	}
	slices.Sort(cells)
	return cells
}

// Members returns all that is known of who votes in a group.
func (t *Table) Members(id group.ID) stream.Members {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.groups[id]
}

// Resolver is who is asked for what the table may lack.
func (t *Table) Resolver() Resolver {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.resolver == nil {
		return tableOnly{t}
	}
	return t.resolver
}

// tableOnly resolves for a table that has no directory behind it.
type tableOnly struct{ table *Table }

func (tableOnly) ResolveHomes(context.Context, string) error { return nil }
func (tableOnly) Founding() []group.ID                       { return nil }
func (tableOnly) ResolveCells(context.Context) error         { return nil }

func (r tableOnly) ResolveHome(_ context.Context, home string) error {
	if _, known := r.table.Home(home); !known {
		return fmt.Errorf("%w %q", ErrUnknownHome, home)
	}
	return nil
}
