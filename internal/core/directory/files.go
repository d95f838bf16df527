package directory

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"

	"github.com/google/renameio/v2"

	"example.com/kestrel/internal/wire"
)

const fileFormat = 1

// ErrDamaged says that a file of maps fails its checksum.
var ErrDamaged = errors.New("the file is damaged")

// WriteMaps replaces a file of maps atomically.
func WriteMaps(path string, maps ...*wire.Map) error {
	saved := &wire.SavedMaps{Format: fileFormat}
	for _, m := range maps {
		saved.Maps = append(saved.Maps, wire.Encode(m))
	}
	saved.Checksum = checksum(saved)
	return renameio.WriteFile(path, wire.Encode(saved), 0o644)
}

// ReadMaps reads the founding file or a node's cache.
func ReadMaps(path string) ([]*wire.Map, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	maps, err := decodeMaps(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return maps, nil
}

func decodeMaps(data []byte) ([]*wire.Map, error) {
	saved := &wire.SavedMaps{}
	err := saved.UnmarshalVT(data)
	switch {
	case err == nil && saved.Format > fileFormat:
		return nil, fmt.Errorf("the format is %d: this release reads format %d", saved.Format, fileFormat)
	case err != nil || len(saved.Maps) == 0 || saved.Checksum != checksum(saved):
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
