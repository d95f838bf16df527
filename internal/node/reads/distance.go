package reads

import (
	"sync"
	"time"

	"example.com/kestrel/internal/core/group"
)

// No cell is taken to be further away, whatever held its only answer up.
const maxDistance = 300 * time.Millisecond

// distances holds the quickest linearizable read of each cell under its present leader. Being the
// quickest, it leaves out the queues that readers make.
type distances struct {
	mu    sync.Mutex
	cells map[group.ID]distance
}

type distance struct {
	leader string
	took   time.Duration
}

func (d *distances) observe(cell group.ID, leader string, took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.cells == nil {
		d.cells = map[group.ID]distance{}
	}
	if known, seen := d.cells[cell]; !seen || known.leader != leader || took < known.took {
		d.cells[cell] = distance{leader, min(took, maxDistance)}
	}
}

// to is zero for a cell that has not answered yet.
func (d *distances) to(cell group.ID) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.cells[cell].took
}
