package search

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/searchwire"
)

// maxChangeBytes bounds the changes that wait for a roll that cannot be saved. Later ones are not noted.
const maxChangeBytes = 4 << 20

// changeFile has the hosts that have arrived or retired since the roll was saved, for a node that is killed.
// It is not synced, so a power cut can lose its last two seconds.
type changeFile struct {
	path string
	mu   sync.Mutex
	all  searchwire.Changes
	size int
}

// readFile takes a missing file for an empty one.
func readFile(path string, into interface{ UnmarshalVT([]byte) error }) error {
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, into.UnmarshalVT(encoded))
}

// note comes before the answer to a call that has changed the roll.
func (f *changeFile) note(change *searchwire.Change) error {
	if f == nil || change == nil {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.size > maxChangeBytes {
		return nil
	}
	encoded := wire.Encode(&searchwire.Changes{Changes: []*searchwire.Change{change}})
	f.all.Changes, f.size = append(f.all.Changes, change), f.size+len(encoded)
	file, err := os.OpenFile(f.path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(encoded)
	return errors.Join(err, file.Close())
}

// prune drops the changes that a saved roll takes in, and a torn end with them.
func (f *changeFile) prune(saved *searchwire.Roll) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.all.Changes = slices.DeleteFunc(f.all.Changes, func(change *searchwire.Change) bool { return gossip.TakesIn(saved, change) })
	encoded := wire.Encode(&f.all)
	f.size = len(encoded)
	if err := os.WriteFile(f.path+".new", encoded, 0o600); err != nil {
		return err
	}
	return os.Rename(f.path+".new", f.path)
}
