package search

import (
	"encoding/base64"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/searchwire"
)

const (
	markPrefix = "search-unsaved-"
	// maxMarks keeps the folder from needing more room. Past it, one more stands for the hosts that join.
	maxMarks = 32
)

// marks are the changes that could not be written. A full disk can still take an empty file, so each is in the name of one.
// They keep their stamps, so the next run weighs them against members' copies as it does any change.
type marks struct {
	dir string
	// byHost has the last change of each host that has joined or retired.
	byHost map[uint64]*searchwire.Change
	// returns stands for the arrivals of all other hosts, which the disk already lists. It may be nil.
	returns *searchwire.Change
}

func (m *marks) open(dir string) error {
	m.dir, m.byHost = dir, map[uint64]*searchwire.Change{}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		name, isMark := strings.CutPrefix(entry.Name(), markPrefix)
		change := &searchwire.Change{}
		if encoded, err := base64.RawURLEncoding.DecodeString(name); !isMark || err != nil || change.UnmarshalVT(encoded) != nil {
			continue
		}
		if hosts := slices.Concat(change.Arrived, change.Retired); len(hosts) == 1 {
			m.byHost[hosts[0]] = change
		} else if change.AnyReturned {
			m.returns = change
		}
	}
	return err
}

func (m *marks) path(change *searchwire.Change) string {
	return filepath.Join(m.dir, markPrefix+base64.RawURLEncoding.EncodeToString(wire.Encode(change)))
}

// changes lists the marks in the order in which they apply.
func (m *marks) changes() (all []*searchwire.Change) {
	if m.returns != nil {
		all = append(all, m.returns)
	}
	for _, hash := range slices.Sorted(maps.Keys(m.byHost)) {
		all = append(all, m.byHost[hash])
	}
	return all
}

// note leaves out a retirement that has no room, which can only flag the site.
func (m *marks) note(change *searchwire.Change, joined []uint64) error {
	var returned, unnamed bool
	joined = slices.Sorted(slices.Values(joined))
	for _, hash := range change.Arrived {
		if _, joins := slices.BinarySearch(joined, hash); !joins && m.byHost[hash] == nil {
			returned = true
		} else if !m.makeRoom(hash) || m.put(hash, &searchwire.Change{Stamp: change.Stamp, Arrived: []uint64{hash}, Order: change.Order}) != nil {
			unnamed = true
		}
	}
	for _, hash := range change.Retired {
		// The nameless mark may by now stand for hosts that are not silent.
		if hash != gossip.Nameless && m.makeRoom(hash) {
			_ = m.put(hash, &searchwire.Change{Stamp: change.Stamp, Retired: []uint64{hash}})
		}
	}
	if returned {
		next := &searchwire.Change{Stamp: change.Stamp, AnyReturned: true}
		err := m.replace(m.returns, next)
		if err == nil {
			m.returns = next
		}
		// The host may be one of those that have no name.
		unnamed = unnamed || err != nil || m.byHost[gossip.Nameless] != nil
	}
	if unnamed {
		return m.put(gossip.Nameless, &searchwire.Change{Stamp: change.Stamp, Arrived: []uint64{gossip.Nameless}})
	}
	return nil
}

// makeRoom gives up the oldest retirement if it must, and reports whether a host can have a mark.
func (m *marks) makeRoom(hash uint64) bool {
	if m.byHost[hash] != nil || len(m.byHost) < maxMarks {
		return true
	}
	var oldest *searchwire.Change
	for _, mark := range m.byHost {
		if len(mark.Retired) > 0 && (oldest == nil || mark.Stamp.GetNumber() < oldest.Stamp.GetNumber()) {
			oldest = mark
		}
	}
	return oldest != nil && m.remove(oldest.Retired[0]) == nil
}

func (m *marks) put(hash uint64, change *searchwire.Change) error {
	err := m.replace(m.byHost[hash], change)
	if err == nil {
		m.byHost[hash] = change
	}
	return err
}

// replace leaves one of the two marks, whatever happens. The old one may be nil.
func (m *marks) replace(old, next *searchwire.Change) error {
	if old == nil {
		return os.WriteFile(m.path(next), nil, 0o600)
	}
	return os.Rename(m.path(old), m.path(next))
}

func (m *marks) remove(hash uint64) error {
	err := os.RemoveAll(m.path(m.byHost[hash]))
	if err == nil {
		delete(m.byHost, hash)
	}
	return err
}

// clear removes the marks in the order in which they apply, so those that a crash leaves are still the newest.
func (m *marks) clear() (err error) {
	if m.returns != nil {
		if err := os.RemoveAll(m.path(m.returns)); err != nil {
			return err
		}
		m.returns = nil
	}
	for hash := range m.byHost {
		err = errors.Join(err, m.remove(hash))
	}
	return err
}
