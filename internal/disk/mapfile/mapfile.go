// Package mapfile reads and writes files of maps: the founding file, and a node's cache.
package mapfile

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"

	"example.com/kestrel/internal/shared/durable"
	"example.com/kestrel/internal/wire"
)

const fileFormat = 1

var (
	// ErrDamaged says that a file of maps fails its checksum.
	ErrDamaged = errors.New("the file is damaged")
	// ErrForeign says that a file of maps names another cluster.
	ErrForeign = errors.New("the maps are another cluster's")
)

// Write replaces a file of maps atomically and durably.
func Write(path, clusterID string, maps ...*wire.Map) error {
	saved := &wire.SavedMaps{Format: fileFormat, ClusterId: clusterID}
	for _, m := range maps {
		saved.Maps = append(saved.Maps, wire.Encode(m))
	}
	saved.Checksum = checksum(saved)
	return durable.WriteFile(path, wire.Encode(saved), 0o644)
}

// Read returns a cluster's maps, and whether the file names that cluster. Those of 0.3.0 name none.
func Read(path, clusterID string) (maps []*wire.Map, named bool, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, false, err
	}
	saved := &wire.SavedMaps{}
	if maps, err = decode(data, saved); err != nil {
		return nil, false, fmt.Errorf("%s: %w", path, err)
	}
	if saved.ClusterId != "" && saved.ClusterId != clusterID {
		return nil, false, fmt.Errorf("%s: %w: it names %q, not %s", path, ErrForeign, saved.ClusterId, clusterID)
	}
	return maps, saved.ClusterId != "", nil
}

func decode(data []byte, saved *wire.SavedMaps) ([]*wire.Map, error) {
	err := saved.UnmarshalVT(data)
	switch {
	// The checksum does not cover the format. A later one must keep its maps in another field, to be told from damage.
	case err == nil && saved.Format > fileFormat && len(saved.Maps) == 0 && saved.Checksum == 0:
		return nil, fmt.Errorf("the format is %d: this release reads format %d", saved.Format, fileFormat)
	case err != nil || saved.Format > fileFormat || len(saved.Maps) == 0 || saved.Checksum != checksum(saved):
		return nil, ErrDamaged
	}
	maps := make([]*wire.Map, len(saved.Maps))
	for i, encoded := range saved.Maps {
		maps[i] = &wire.Map{}
		if maps[i].UnmarshalVT(encoded) != nil {
			return nil, ErrDamaged
		}
	}
	return maps, nil
}

func checksum(saved *wire.SavedMaps) (sum uint32) {
	for _, encoded := range saved.Maps {
		sum = crc32.Update(sum, crc32.IEEETable, encoded)
	}
	return sum
}
