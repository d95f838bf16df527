// Package mapcache keeps a node's copy of the directory's maps: on disk, current by gossip with a
// few neighbours, and fed into the node's route table.
package mapcache

import (
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/wire"
)

const cacheFile = "maps"

// Cache is a node's newest Atlas. It is safe for concurrent use.
type Cache struct {
	path     string
	atlas    atomic.Pointer[directory.Atlas]
	unsaved  atomic.Bool
	mu       sync.Mutex
	watchers []chan struct{}
}

// Open starts from the maps saved in a data directory and the founding maps, if any. A
// damaged file is ignored, since other nodes have the same maps.
func Open(dataDir string, founding []*wire.Map, log *slog.Logger) (*Cache, error) {
	c := &Cache{path: filepath.Join(dataDir, cacheFile)}
	saved, err := directory.ReadMaps(c.path)
	if errors.Is(err, directory.ErrDamaged) {
		log.Warn("ignoring the cached maps", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	atlas, _ := directory.Atlas{}.With(append(saved, founding...)...)
	c.atlas.Store(&atlas)
	return c, nil
}

// Atlas is the newest version of each map.
func (c *Cache) Atlas() directory.Atlas { return *c.atlas.Load() }

// Learn takes those of the maps that are newer than the cached ones.
func (c *Cache) Learn(maps ...*wire.Map) {
	c.mu.Lock()
	defer c.mu.Unlock()
	atlas, taken := c.Atlas().With(maps...)
	if len(taken) == 0 {
		return
	}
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

// Save writes the atlas to disk if it has changed. Calls must not overlap.
func (c *Cache) Save() error {
	if !c.unsaved.Swap(false) {
		return nil
	}
	err := directory.WriteMaps(c.path, c.Atlas()...)
	if err != nil {
		c.unsaved.Store(true)
	}
	return err
}
