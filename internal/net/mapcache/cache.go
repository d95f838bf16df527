// Package mapcache keeps a node's copy of the directory's maps: on disk, current by gossip with a
// few neighbours, and fed into the node's route table.
//
// The copy may route a request, since a wrong cell redirects it. It never proves that a list of cells
// or homes is whole, since one that is left out says nothing: see [Client.Current].
package mapcache

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/disk/mapfile"
	"example.com/kestrel/internal/wire"
)

const (
	cacheFile = "maps"
	// unconfirmedFile holds the maps that release 0.3.0 cached, which name no cluster.
	unconfirmedFile = "maps.unconfirmed"
)

// Cache is a node's newest Atlas. It is safe for concurrent use.
type Cache struct {
	path, clusterID string
	atlas           atomic.Pointer[directory.Atlas]
	// unconfirmed may be another cluster's maps. With their higher versions they would spread to
	// every node, so they stay out of the atlas.
	unconfirmed []*wire.Map
	unsaved     atomic.Bool
	saving      sync.Mutex
	mu          sync.Mutex
	watchers    []chan struct{}
	// patches lead, without a gap, to each map's newest version.
	patches map[group.ID][]*wire.MapPatch
}

// Open starts from the maps saved in a data directory and the founding maps, if any. A file that is
// damaged or another cluster's is ignored, since other nodes have the right maps.
func Open(dataDir, clusterID string, founding []*wire.Map, log *slog.Logger) (*Cache, error) {
	c := &Cache{path: filepath.Join(dataDir, cacheFile), clusterID: clusterID, patches: map[group.ID][]*wire.MapPatch{}}
	read := func(path string) ([]*wire.Map, bool, error) {
		maps, named, err := mapfile.Read(path, clusterID)
		if errors.Is(err, mapfile.ErrDamaged) || errors.Is(err, mapfile.ErrForeign) {
			log.Warn("ignoring the cached maps", "error", err)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return maps, named, err
		}
		return nil, false, nil
	}
	saved, named, err := read(c.path)
	if err != nil {
		return nil, err
	}
	aside := filepath.Join(dataDir, unconfirmedFile)
	if saved != nil && !named {
		c.unconfirmed, saved, err = saved, nil, os.Rename(c.path, aside)
	} else if directory.Atlas(saved).Root().GetIncarnation() == 0 {
		c.unconfirmed, _, err = read(aside)
	}
	atlas, _ := directory.Atlas{}.With(append(saved, founding...)...)
	c.atlas.Store(&atlas)
	return c, err
}

// Confirm takes the unconfirmed maps, once the disk has proved to be this cluster's.
func (c *Cache) Confirm() { c.Learn(c.unconfirmed...) }

// Unconfirmed is the atlas with the unconfirmed maps, or nil if they add nothing or a live root has been heard of.
func (c *Cache) Unconfirmed() directory.Atlas {
	atlas := c.Atlas()
	if richer, taken := atlas.With(c.unconfirmed...); len(taken) > 0 && atlas.Root().GetIncarnation() == 0 {
		return richer
	}
	return nil
}

// Atlas is the newest version of each map.
func (c *Cache) Atlas() directory.Atlas { return *c.atlas.Load() }

// Learn takes those of the maps that are newer than the cached ones.
func (c *Cache) Learn(maps ...*wire.Map) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old := c.Atlas()
	atlas, taken := old.With(maps...)
	if len(taken) == 0 {
		return
	}
	for _, before := range old {
		if now := atlas.Map(group.ID(before.Group)); now != before {
			c.keep(directory.Diff(before, now))
		}
	}
	c.replace(atlas)
}

func (c *Cache) replace(atlas directory.Atlas) {
	c.atlas.Store(&atlas)
	c.unsaved.Store(true)
	for _, watcher := range c.watchers {
		select {
		case watcher <- struct{}{}:
		default:
		}
	}
}

// Watch returns a channel that is ready whenever the atlas has changed since it was last read.
func (c *Cache) Watch() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	watcher := make(chan struct{}, 1)
	c.watchers = append(c.watchers, watcher)
	return watcher
}

// Save writes the atlas to disk if it has changed.
func (c *Cache) Save() error {
	c.saving.Lock()
	defer c.saving.Unlock()
	if !c.unsaved.Swap(false) {
		return nil
	}
	err := mapfile.Write(c.path, c.clusterID, c.Atlas()...)
	if err != nil {
		c.unsaved.Store(true)
	}
	return err
}
