package search

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/searchwire"
)

// retiredFile names the hosts that have retired so lately that a copy of the site's roll may still have them.
// A node that was killed would otherwise wait for them for good. It is not synced, since its loss only flags answers.
type retiredFile struct {
	path string
	mu   sync.Mutex
	// since is when each host was noted, by its hash.
	since map[uint64]time.Time
}

// openRetired keeps the last run's hosts for as long as the members may take to replace its roll.
func openRetired(path string, now time.Time) (*retiredFile, []uint64, error) {
	f, saved := &retiredFile{path: path, since: map[uint64]time.Time{}}, &searchwire.Roll{}
	if err := readRoll(path, saved); err != nil {
		return f, nil, err
	}
	for _, hash := range saved.Missing {
		f.since[hash] = now.Add(gossip.SilenceLimit)
	}
	return f, saved.Missing, nil
}

// readRoll takes a missing file for an empty one.
func readRoll(path string, into *searchwire.Roll) error {
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, into.UnmarshalVT(encoded))
}

// note comes before the answer to a call. It adds the hosts that retire, and drops those that have returned.
// Encoded lists add up when they are joined.
func (f *retiredFile) note(reports []gossip.Report, now time.Time) error {
	if f == nil {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	var hosts []uint64
	returned := false
	for _, report := range reports {
		if !report.Last && len(f.since) == 0 {
			continue
		}
		hash := gossip.HashID(report.ID)
		if _, noted := f.since[hash]; report.Last {
			f.since[hash], hosts = now, append(hosts, hash)
		} else if noted {
			delete(f.since, hash)
			returned = true
		}
	}
	switch {
	case returned:
		return f.write(os.O_TRUNC, slices.Collect(maps.Keys(f.since)))
	case len(hosts) > 0:
		return f.write(os.O_APPEND, hosts)
	}
	return nil
}

// prune forgets the hosts that every roll has dropped by now, so that one which returns is awaited again.
func (f *retiredFile) prune(now time.Time) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	count := len(f.since)
	maps.DeleteFunc(f.since, func(_ uint64, since time.Time) bool { return now.Sub(since) > handover.Window })
	if len(f.since) == count {
		return nil
	}
	return f.write(os.O_TRUNC, slices.Collect(maps.Keys(f.since)))
}

func (f *retiredFile) write(mode int, hosts []uint64) error {
	file, err := os.OpenFile(f.path, os.O_CREATE|os.O_WRONLY|mode, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(wire.Encode(&searchwire.Roll{Missing: hosts}))
	return errors.Join(err, file.Close())
}
