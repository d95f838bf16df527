package mapcache

import (
	"slices"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// keptPatches is how many of each map's latest changes a cache can pass on. A site that is further behind gets the whole map.
const keptPatches = 16

// Patch applies patches in order. It passes over those that do not fit, since the whole map is asked for next.
func (c *Cache) Patch(patches ...*wire.MapPatch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	atlas, changed := c.Atlas(), false
	for _, patch := range patches {
		next, err := directory.Patched(atlas.Map(group.ID(patch.Changed.GetGroup())), patch)
		if err != nil {
			continue
		}
		var taken []*wire.Map
		if atlas, taken = atlas.With(next); len(taken) > 0 {
			c.keep(patch)
			changed = true
		}
	}
	if changed {
		c.replace(atlas)
	}
}

// keep adds the patch that led to a map's newest version.
func (c *Cache) keep(patch *wire.MapPatch) {
	id := group.ID(patch.Changed.Group)
	older := c.patches[id]
	c.patches[id] = slices.Concat(older[max(0, len(older)+1-keptPatches):], []*wire.MapPatch{patch})
}

// since returns the patches that bring a version of a map up to date, if the cache has them all.
func (c *Cache) since(id group.ID, version uint64) []*wire.MapPatch {
	c.mu.Lock()
	defer c.mu.Unlock()
	first := slices.IndexFunc(c.patches[id], func(patch *wire.MapPatch) bool { return patch.Base == version })
	if first < 0 {
		return nil
	}
	return c.patches[id][first:]
}
