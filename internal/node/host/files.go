package host

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/disk/wal"
	"example.com/kestrel/internal/wire"
)

// The format's version is in the name of the replicas' directory, so it cannot be half written,
// and a release finds a newer format before it has opened anything.
const (
	replicasPrefix = "replicas-v"
	replicasDir    = replicasPrefix + "1"
	// corruptSuffix names the files of a replica that were set aside, and discardSuffix those that
	// are being deleted.
	corruptSuffix = ".corrupt"
	discardSuffix = ".discard"
	// tombstoneSuffix names the few bytes that outlive a dismissed replica.
	tombstoneSuffix = ".tombstone"
)

// CheckFormat refuses a data directory that a newer release has written.
func CheckFormat(dataDir string) error {
	entries, err := os.ReadDir(dataDir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, replicasPrefix) && name != replicasDir {
			return fmt.Errorf("%s holds %s, a format that this release cannot read; it knows %s", dataDir, name, replicasDir)
		}
	}
	return nil
}

func (h *Host) savedGroups() ([]group.ID, error) {
	entries, err := os.ReadDir(filepath.Join(h.DataDir, replicasDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var groups []group.ID
	for _, entry := range entries {
		if id, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil {
			groups = append(groups, group.ID(id))
		} else if strings.HasSuffix(entry.Name(), discardSuffix) {
			if err := os.RemoveAll(filepath.Join(h.DataDir, replicasDir, entry.Name())); err != nil {
				return nil, err
			}
		}
	}
	return groups, nil
}

func (h *Host) replicaDir(id group.ID) string {
	return filepath.Join(h.DataDir, replicasDir, strconv.FormatUint(uint64(id), 10))
}

func (h *Host) markFile(id group.ID) string {
	return filepath.Join(h.MarkDir, strconv.FormatUint(uint64(id), 10))
}

// setAside takes a replica's files out of use in one step.
func (h *Host) setAside(id group.ID, suffix string) error {
	dir := h.replicaDir(id)
	return errors.Join(os.RemoveAll(h.markFile(id)), os.RemoveAll(dir+suffix), os.Rename(dir, dir+suffix), wal.Sync(filepath.Dir(dir)))
}

func tombstoneChecksum(tombstone *wire.Tombstone) uint32 {
	return crc32.ChecksumIEEE(wire.Encode(&wire.Tombstone{Term: tombstone.Term, Index: tombstone.Index}))
}

// readTombstone returns nil if the group has never dismissed this site. A damaged tombstone is a
// lost one, as on an emptied disk: a wrong position would pass for committed.
func (h *Host) readTombstone(id group.ID) (*wire.Tombstone, error) {
	path, tombstone := h.replicaDir(id)+tombstoneSuffix, &wire.Tombstone{}
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if tombstone.UnmarshalVT(encoded) != nil || len(tombstone.ProtoReflect().GetUnknown()) > 0 ||
		tombstone.Checksum != 0 && tombstone.Checksum != tombstoneChecksum(tombstone) {
		h.Logger.Error("ignoring a corrupt tombstone", "file", path)
		return nil, nil
	}
	return tombstone, nil
}

// Ended reports whether the group has been retired, or has ever dismissed this site.
func (h *Host) Ended(id group.ID) bool {
	tombstone, err := h.readTombstone(id)
	return tombstone != nil || err != nil || h.Retired(id)
}

func (h *Host) discard(id group.ID, tombstone *wire.Tombstone) error {
	if tombstone != nil {
		encoded, err := (&wire.Tombstone{Term: tombstone.Term, Index: tombstone.Index, Checksum: tombstoneChecksum(tombstone)}).MarshalVT()
		// renameio syncs the file but not its name, which must be durable before the replica goes.
		path := h.replicaDir(id) + tombstoneSuffix
		if err := errors.Join(err, renameio.WriteFile(path, encoded, 0o600), wal.Sync(filepath.Dir(path))); err != nil {
			return err
		}
	}
	return errors.Join(h.setAside(id, discardSuffix), os.RemoveAll(h.replicaDir(id)+discardSuffix))
}
