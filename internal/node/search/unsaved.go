package search

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"example.com/kestrel/internal/core/search/gossip"
)

// A full disk can still take an empty file, so the names of those tell the next run of arrivals that could not be written.
const (
	// unsyncedFile says that hosts' returns may be missing.
	unsyncedFile = "search-unsynced"
	// unsavedPrefix is followed by the hash of a host that has joined.
	unsavedPrefix = "search-unsaved-"
	// maxUnsaved keeps the folder from needing more room. One host with no ID stands for any past it, and never returns.
	maxUnsaved = 32
)

func (f *changeFile) unsavedPath(hash uint64) string {
	return filepath.Join(filepath.Dir(f.path), unsavedPrefix+strconv.FormatUint(hash, 16))
}

func (f *changeFile) unsaved() (hashes []uint64) {
	entries, _ := os.ReadDir(filepath.Dir(f.path))
	for _, entry := range entries {
		digits, marks := strings.CutPrefix(entry.Name(), unsavedPrefix)
		if hash, err := strconv.ParseUint(digits, 16, 64); marks && err == nil {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

// markUnsaved follows the failed write of some arrivals. A disk that takes not even these has failed.
func (f *changeFile) markUnsaved(joined []uint64) {
	dir := filepath.Dir(f.path)
	f.mu.Lock()
	if len(joined) == 0 {
		_ = os.WriteFile(filepath.Join(dir, unsyncedFile), nil, 0o600)
	}
	failsToMark := func(hash uint64) bool { return os.WriteFile(f.unsavedPath(hash), nil, 0o600) != nil }
	if len(joined) > 0 && (len(f.unsaved())+len(joined) > maxUnsaved || slices.ContainsFunc(joined, failsToMark)) {
		failsToMark(gossip.HashID(""))
	}
	f.mu.Unlock()
	_ = f.flush(dir)
}

func (f *changeFile) clearUnsaved() (err error) {
	for _, hash := range f.unsaved() {
		err = errors.Join(err, os.Remove(f.unsavedPath(hash)))
	}
	return err
}
