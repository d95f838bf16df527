package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"os"
	"path/filepath"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/shared/durable"
	"example.com/kestrel/internal/wire"
)

// A file has one checkpoint's changes, and is written once:
//
//	block ... | wire.ArchiveIndex | the index's length (4) | its CRC-32C (4) | magic (8)
const (
	magic        = "kchange1"
	trailerBytes = 16
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errDamaged  = errors.New("it is damaged or cut short")
	errTooLarge = errors.New("one checkpoint's changes take more than the room for history")
)

func writeFile(path string, id group.ID, blocks iter.Seq[replica.ChangeBlock], limit int64) (_ *wire.ArchiveIndex, bytes int64, _ error) {
	dir := filepath.Dir(path)
	if os.Mkdir(dir, 0o700) == nil {
		if err := durable.Sync(filepath.Dir(dir)); err != nil {
			return nil, 0, err
		}
	}
	out, err := os.OpenFile(path, os.O_CREATE|os.O_TRUNC|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, 0, err
	}
	defer out.Close()
	index := &wire.ArchiveIndex{Group: uint64(id)}
	for block := range blocks {
		bytes += int64(len(block.Data))
		if bytes > limit {
			return nil, 0, errTooLarge
		}
		if _, err := out.Write(block.Data); err != nil {
			return nil, 0, err
		}
		index.Blocks = append(index.Blocks, &wire.ArchiveIndex_Block{
			Topic: block.Topic, After: block.After, Last: block.Last, Bytes: uint32(len(block.Data)), Checksum: crc32.Checksum(block.Data, castagnoli),
		})
	}
	end := withTrailer(wire.Encode(index))
	if _, err := out.Write(end); err != nil {
		return nil, 0, err
	}
	return index, bytes + int64(len(end)), errors.Join(out.Sync(), durable.Sync(dir))
}

func withTrailer(index []byte) []byte {
	length, checksum := uint32(len(index)), crc32.Checksum(index, castagnoli)
	index = binary.LittleEndian.AppendUint32(index, length)
	index = binary.LittleEndian.AppendUint32(index, checksum)
	return append(index, magic...)
}

// readIndex returns the file's size even if it fails.
func readIndex(path string) (_ *wire.ArchiveIndex, bytes int64, _ error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, 0, err
	}
	bytes = info.Size()
	trailer, err := readAt(path, bytes-trailerBytes, trailerBytes)
	if err != nil {
		return nil, bytes, err
	}
	if string(trailer[8:]) != magic {
		return nil, bytes, fmt.Errorf("%s: %w", path, errDamaged)
	}
	length := binary.LittleEndian.Uint32(trailer)
	encoded, err := readBlock(path, place{offset: bytes - trailerBytes - int64(length), bytes: length, checksum: binary.LittleEndian.Uint32(trailer[4:])})
	if err != nil {
		return nil, bytes, err
	}
	index := &wire.ArchiveIndex{}
	if err := index.UnmarshalVT(encoded); err != nil {
		return nil, bytes, fmt.Errorf("%s: %w", path, err)
	}
	return index, bytes, nil
}

func readBlock(path string, p place) ([]byte, error) {
	data, err := readAt(path, p.offset, p.bytes)
	if err == nil && crc32.Checksum(data, castagnoli) != p.checksum {
		return nil, fmt.Errorf("%s: %w", path, errDamaged)
	}
	return data, err
}

func readAt(path string, offset int64, bytes uint32) ([]byte, error) {
	if offset < 0 {
		return nil, fmt.Errorf("%s: %w", path, errDamaged)
	}
	in, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	data := make([]byte, bytes)
	_, err = in.ReadAt(data, offset)
	return data, err
}
