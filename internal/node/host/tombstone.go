package host

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/shared/durable"
	"example.com/kestrel/internal/wire"
)

// tombstoneSuffix names the few bytes that outlive a dismissed replica. They follow it in the name of an empty
// file, which needs no block of a full disk. Releases up to 0.4.0 put them in a file with no more to its name.
const tombstoneSuffix = ".tombstone"

func tombstoneChecksum(tombstone *wire.Tombstone) uint32 {
	return crc32.ChecksumIEEE(wire.Encode(&wire.Tombstone{Term: tombstone.Term, Index: tombstone.Index}))
}

func (h *Host) tombstoneFiles(id group.ID) (paths []string, err error) {
	dir, prefix := filepath.Split(h.replicaDir(id) + tombstoneSuffix)
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			paths = append(paths, filepath.Join(dir, entry.Name()))
		}
	}
	return paths, err
}

// readTombstone returns nil if the group has never dismissed this site. A damaged tombstone is a
// lost one, as on an emptied disk: a wrong position would pass for committed.
func (h *Host) readTombstone(id group.ID) (latest *wire.Tombstone, err error) {
	paths, err := h.tombstoneFiles(id)
	for _, path := range paths {
		var encoded []byte
		if _, unnamed := fmt.Sscanf(filepath.Ext(path), tombstoneSuffix+"-%x", &encoded); unnamed != nil {
			if encoded, err = os.ReadFile(path); err != nil {
				return nil, err
			}
		}
		tombstone := &wire.Tombstone{}
		if tombstone.UnmarshalVT(encoded) != nil || len(tombstone.ProtoReflect().GetUnknown()) > 0 ||
			tombstone.Checksum != 0 && tombstone.Checksum != tombstoneChecksum(tombstone) {
			h.Logger.Error("ignoring a corrupt tombstone", "file", path)
		} else if tombstone.Index >= latest.GetIndex() {
			latest = tombstone
		}
	}
	return latest, err
}

// writeTombstone must come before the replica's files go.
func (h *Host) writeTombstone(id group.ID, tombstone *wire.Tombstone) error {
	if tombstone == nil {
		return nil
	}
	encoded := wire.Encode(&wire.Tombstone{Term: tombstone.Term, Index: tombstone.Index, Checksum: tombstoneChecksum(tombstone)})
	path := fmt.Sprintf("%s%s-%x", h.replicaDir(id), tombstoneSuffix, encoded)
	if err := errors.Join(os.WriteFile(path, nil, 0o600), durable.Sync(filepath.Dir(path))); err != nil {
		return err
	}
	return h.removeTombstones(id, path)
}

func (h *Host) removeTombstones(id group.ID, except string) error {
	paths, err := h.tombstoneFiles(id)
	for _, path := range paths {
		if path != except {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}

// Ended reports whether the group has been retired, or has ever dismissed this site.
func (h *Host) Ended(id group.ID) bool {
	tombstone, err := h.readTombstone(id)
	return tombstone != nil || err != nil || h.Retired(id)
}
