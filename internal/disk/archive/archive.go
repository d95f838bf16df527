// Package archive keeps the past changes of all a node's replicas, within one budget. The oldest go first.
//
// Nothing here is needed to keep a record: other sites have the same changes, and a reader that finds them nowhere is
// told so. A file that cannot be written or read is therefore only a gap, and the archive gives way to all else on its disk.
package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

const (
	suffix = ".changes"
	// A block counts as at least this much of the budget, which so bounds the index in memory too.
	leastBlockBytes = 16 << 10
)

// Archive is safe for concurrent use.
type Archive struct {
	dir    string
	budget int64
	log    *slog.Logger
	// load is put off, so that a node's start does not wait for it.
	load func()

	mu sync.Mutex
	// limit is the budget, or less while the disk is short.
	limit, used int64
	newest      uint64
	// files, and each topic's places, are oldest first.
	files  []*file
	places map[topic][]place
}

type topic struct {
	group group.ID
	name  string
}

type file struct {
	number uint64
	bytes  int64
	topics []topic
}

// place is where a block lies.
type place struct {
	file            *file
	offset          int64
	after, last     uint64
	bytes, checksum uint32
}

// New returns the archive in a folder, which is made when it is first needed.
func New(dir string, budget int64, log *slog.Logger) *Archive {
	a := &Archive{dir: dir, budget: budget, limit: budget, log: log, places: map[topic][]place{}}
	a.load = sync.OnceFunc(a.readIndexes)
	return a
}

func (a *Archive) path(number uint64) string {
	return filepath.Join(a.dir, fmt.Sprintf("%016d%s", number, suffix))
}

func (a *Archive) readIndexes() {
	entries, err := os.ReadDir(a.dir)
	a.complain(err)
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, entry := range entries {
		name, ours := strings.CutSuffix(entry.Name(), suffix)
		number, err := strconv.ParseUint(name, 10, 64)
		if !ours || err != nil {
			continue
		}
		// A file without an index still takes its part of the budget, and goes in its turn.
		index, bytes, err := readIndex(a.path(number))
		a.complain(err)
		a.newest = number
		a.enter(number, bytes, index)
	}
}

func (a *Archive) complain(err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.log.Warn("this site lacks some past changes; feeds will ask others for them", "error", err)
	}
}

func (a *Archive) enter(number uint64, bytes int64, index *wire.ArchiveIndex) {
	f, offset := &file{number: number, bytes: bytes}, int64(0)
	for _, block := range index.GetBlocks() {
		t := topic{group.ID(index.Group), block.Topic}
		if len(f.topics) == 0 || f.topics[len(f.topics)-1] != t {
			f.topics = append(f.topics, t)
		}
		a.places[t] = append(a.places[t], place{f, offset, block.After, block.Last, block.Bytes, block.Checksum})
		offset += int64(block.Bytes)
		f.bytes += max(leastBlockBytes-int64(block.Bytes), 0)
	}
	a.files = append(a.files, f)
	a.used += f.bytes
}

// Save returns once the blocks are synced, or have been given up.
func (a *Archive) Save(id group.ID, blocks iter.Seq[replica.ChangeBlock]) {
	a.load()
	a.mu.Lock()
	a.newest++
	number, limit := a.newest, a.limit
	a.mu.Unlock()
	if limit <= 0 {
		return
	}
	index, bytes, err := writeFile(a.path(number), id, blocks, limit)
	if err != nil {
		a.complain(err)
		a.complain(os.Remove(a.path(number)))
		return
	}
	a.trim(func() { a.enter(number, bytes, index) })
}

// Fit tells the archive how much more of the disk it may take, or if that is negative must give back.
func (a *Archive) Fit(spare int64) {
	a.load()
	a.trim(func() { a.limit = min(a.budget, a.used+spare) })
}

// Clear deletes all that the archive holds. It takes nothing more until the next call of Fit.
func (a *Archive) Clear() {
	a.load()
	a.trim(func() { a.limit = 0 })
}

// trim makes a change under the lock, and then deletes what no longer fits.
func (a *Archive) trim(change func()) {
	var dropped []uint64
	a.mu.Lock()
	change()
	for len(a.files) > 0 && a.used > a.limit {
		dropped = append(dropped, a.dropOldest())
	}
	a.mu.Unlock()
	for _, number := range dropped {
		a.complain(os.Remove(a.path(number)))
	}
}

func (a *Archive) dropOldest() (number uint64) {
	oldest := a.files[0]
	a.files = a.files[1:]
	a.used -= oldest.bytes
	for _, t := range oldest.topics {
		a.places[t] = slices.DeleteFunc(a.places[t], func(p place) bool { return p.file == oldest })
		if len(a.places[t]) == 0 {
			delete(a.places, t)
		}
	}
	return oldest.number
}

// Used is how much of the budget is taken.
func (a *Archive) Used() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.used
}

// Next returns an intact block with a topic's change after a revision, if there is one.
func (a *Archive) Next(id group.ID, name string, after uint64) (replica.ChangeBlock, bool) {
	for _, p := range a.find(topic{id, name}, after) {
		data, err := readBlock(a.path(p.file.number), p)
		if err == nil {
			return replica.ChangeBlock{Topic: name, After: p.after, Last: p.last, Data: data}, true
		}
		a.complain(err)
	}
	return replica.ChangeBlock{}, false
}

// find may return several places: after a crash between a file and its checkpoint, the same changes are saved again.
func (a *Archive) find(t topic, after uint64) (found []place) {
	a.load()
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, p := range a.places[t] {
		if p.after <= after && after < p.last {
			found = append(found, p)
		}
	}
	return found
}
