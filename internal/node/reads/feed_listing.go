package reads

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

// rootPatience is how old a feed's list of homes gets before the cells are asked for it as well as the root.
const rootPatience = currentFor / 2

// Maps tells a feed of new homes.
type Maps interface {
	// Atlas returns the cached maps. A new home is appended to the root's.
	Atlas() directory.Atlas
	// Read brings one of them up to date.
	Read(context.Context, group.ID) (*wire.Map, error)
	// AskCells gives the route table every home, and needs no parent.
	AskCells(context.Context) error
}

// listing says as of when the node knows every home. It is safe for concurrent use.
type listing struct {
	mu           sync.Mutex
	root, anyone time.Time
}

func (l *listing) note(at time.Time, byRoot bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if at.After(l.anyone) {
		l.anyone = at
	}
	if byRoot {
		l.root = at
	}
}

func (l *listing) times() (byRoot, byAnyone time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.root, l.anyone
}

func (f *feed) takesNewHomes() bool {
	return f.server.config.Maps != nil && strings.HasPrefix(f.prefix, limits.AnyHome)
}

// keepListing asks for the homes until ctx ends. Gossip would bring them too, but proves nothing by its silence.
func (f *feed) keepListing(ctx context.Context) {
	cache := f.server.config.Maps
	f.repeat(ctx, func(ctx context.Context, began time.Time) {
		if _, err := cache.Read(ctx, group.Root); err == nil {
			f.listing.note(began, true)
		}
	})
	f.repeat(ctx, func(ctx context.Context, began time.Time) {
		if byRoot, _ := f.listing.times(); began.Sub(byRoot) > rootPatience && cache.AskCells(ctx) == nil {
			f.listing.note(began, false)
		}
	})
}

// repeat makes a bounded try in each statusPeriod, in the background, until ctx ends.
func (f *feed) repeat(ctx context.Context, try func(ctx context.Context, began time.Time)) {
	f.spawn(func() {
		for ctx.Err() == nil {
			began := time.Now()
			bounded, cancel := context.WithTimeout(ctx, feedPatience)
			try(bounded, began)
			cancel()
			sleep.Until(ctx, began.Add(statusPeriod))
		}
	})
}

// knownHomes returns the homes under the prefix that the node knows of, but may leave out those that it has returned before.
func (f *feed) knownHomes() (names []string) {
	unfed := func(home string) bool { return !f.homes[home] && f.covers(home) }
	for _, some := range f.server.config.Caller.Table().Homes(unfed) {
		names = append(names, some...)
	}
	if !f.takesNewHomes() {
		return names
	}
	for all := f.server.config.Maps.Atlas().Root().GetHomes(); f.rootHomes < len(all); f.rootHomes++ {
		names = append(names, all[f.rootHomes].Name)
	}
	return names
}

// regionOf is empty for a cell that the node's maps lack.
func (f *feed) regionOf(cell group.ID) string {
	if f.server.config.Maps == nil {
		return ""
	}
	return f.regions.of(cell, f.server.config.Maps.Atlas())
}

// regions has the region of each cell, until a map changes. It is safe for concurrent use.
type regions struct {
	mu     sync.Mutex
	atlas  directory.Atlas
	byCell map[group.ID]string
}

func (r *regions) of(cell group.ID, atlas directory.Atlas) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Equal(r.atlas, atlas) {
		r.atlas, r.byCell = atlas, map[group.ID]string{}
		for _, placed := range slices.Backward(atlas.Groups()) {
			r.byCell[placed.ID] = placed.Region
		}
	}
	return r.byCell[cell]
}
