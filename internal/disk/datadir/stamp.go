package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"example.com/kestrel/internal/shared/durable"
)

const stampFile = "cluster.json"

// ErrForeign says that a directory holds the data of another cluster or site.
var ErrForeign = errors.New("the disk is not this node's")

// Stamp says whose data a directory holds. The data directory has one, and so has each replica's.
type Stamp struct {
	ClusterID string `json:"cluster_id"`
	Site      string `json:"site"`
	// Incarnation tells apart the clusters that were founded under one ID. It is zero until the node learns it.
	Incarnation uint64 `json:"incarnation,omitempty,string"`
	// Disk is drawn when a node first runs in a data directory that has been formatted, and is zero in any other.
	Disk uint64 `json:"disk,omitempty,string"`
	// Small says that a replica has led with fewer voters than its node's files suggest, so that its group does have so few.
	Small bool `json:"small,omitempty"`
	// Unconfirmed says that the data was there before the stamp, and that nothing has shown whose it is.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

type savedStamp struct {
	Stamp
	Checksum uint32 `json:"checksum"`
}

func (s Stamp) checksum() uint32 {
	encoded, _ := json.Marshal(s) // Plain fields always encode.
	return crc32.ChecksumIEEE(encoded)
}

// Finding is what a directory says of itself.
type Finding int

// The findings.
const (
	// Blank has no data.
	Blank Finding = iota
	// Stamped has the node's stamp.
	Stamped
	// Unstamped has data and no stamp, as release 0.3.0 leaves it.
	Unstamped
	// Illegible has data and a damaged stamp.
	Illegible
)

// Inspect returns the stamp that a directory has or should be given, and changes nothing. A directory
// with another's stamp and any data is ErrForeign. Data is whatever matches one of the patterns.
func Inspect(dir, clusterID, site string, patterns ...string) (Stamp, Finding, error) {
	own := Stamp{ClusterID: clusterID, Site: site}
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return own, Blank, err
	}
	if !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return matches(entry.Name(), patterns...) && isData(entry.Name()) }) {
		return own, Blank, nil
	}
	encoded, err := os.ReadFile(filepath.Join(dir, stampFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return own, Illegible, err
	}
	var saved savedStamp
	switch {
	case err != nil:
		return own, Unstamped, nil
	case json.Unmarshal(encoded, &saved) != nil || saved.Checksum != saved.checksum():
		return own, Illegible, nil
	case saved.ClusterID != clusterID || saved.Site != site:
		return own, Stamped, Foreign(dir, fmt.Sprintf("holds the data of site %s in cluster %s, and this is site %s in cluster %s",
			saved.Site, saved.ClusterID, site, clusterID))
	}
	return saved.Stamp, Stamped, nil
}

// Foreign is an ErrForeign that tells the operator what to do.
func Foreign(dir, why string) error {
	return fmt.Errorf("%w: %s %s. Bring back its own disk, or move this data away and start it on an empty directory", ErrForeign, dir, why)
}

// isData is false for a stamp, whole or half written, and for what a fresh file system has at its root.
func isData(name string) bool { return !matches(name, stampFile, "."+stampFile+"*", "lost+found") }

func matches(name string, patterns ...string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		matched, _ := filepath.Match(pattern, name) // The patterns are constants.
		return matched
	})
}

func (s Stamp) encode() []byte {
	encoded, _ := json.Marshal(savedStamp{s, s.checksum()}) // Plain fields always encode.
	return append(encoded, '\n')
}

// On reports whether a directory has this stamp.
func (s Stamp) On(dir string) bool {
	present, _ := os.ReadFile(filepath.Join(dir, stampFile))
	return bytes.Equal(present, s.encode())
}

// Write stamps a directory durably. It needs no space if the directory has that stamp.
func (s Stamp) Write(dir string) error {
	if !s.On(dir) {
		if err := renameio.WriteFile(filepath.Join(dir, stampFile), s.encode(), 0o600, renameio.WithTempDir(dir)); err != nil {
			return err
		}
	}
	return durable.Sync(dir)
}
