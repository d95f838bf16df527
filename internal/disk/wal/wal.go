// Package wal is an append-only log of checksummed records, built so that an append costs the disk
// one write and the process one system call.
//
// A log is a directory of numbered segments. Each is grown with zeros ahead of its records, so an
// append overwrites blocks that the file system has already mapped and commits no metadata. A
// segment is never written again after a restart, so a torn record can only be a segment's last.
//
// The file of a removed segment serves again for a later one, which spares the disk those zeros.
// Every append ends with a header of zeros. If a crash tears that off, old bytes follow the last
// record and may look like one, so the caller must be able to tell its next record from any other,
// and from whatever a user may have stored.
//
//	record: length (4) | CRC-32C of the payload (4) | payload
package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unsafe"
)

const (
	headerBytes  = 8
	blockBytes   = 4 << 10
	segmentBytes = 4 << 20
	// A segment grows by as much as it holds, within these bounds.
	minGrowthBytes = 64 << 10
	maxGrowthBytes = 1 << 20
	// A buffer larger than this is freed after the first small append.
	maxSpareBytes = 2 * maxGrowthBytes
	suffix        = ".log"
	// Up to this many removed segments wait to be used again.
	maxRetired    = 4
	retiredSuffix = ".retired"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ErrStale is what a visitor returns to end a segment before the record that it was given.
var ErrStale = errors.New("the record is left over from an earlier segment")

// Segment numbers a file of the log.
type Segment uint64

// Log appends records. One goroutine uses it; Remove may run beside that one.
type Log struct {
	dir     string
	segment Segment
	file    *os.File
	// buffer starts with the segment's last, partly filled block, which lies at offset.
	buffer []byte
	offset int64
	size   int64
	// retired holds the paths of files that are free, and start with zeros.
	retired chan string
}

// Open calls visit with every whole record, oldest first, and returns a log that appends after them.
func Open(dir string, visit func(Segment, []byte) error) (*Log, error) {
	l := &Log{dir: dir, retired: make(chan string, maxRetired)}
	segments, err := l.numbered(suffix)
	leftovers, listErr := l.numbered(retiredSuffix)
	for _, segment := range leftovers {
		// A crash may have come before its start was cleared.
		err = errors.Join(err, os.Remove(l.retiredPath(segment)))
	}
	if err = errors.Join(err, listErr); err != nil {
		return nil, err
	}
	for _, l.segment = range segments {
		// A record that a crashed process wrote must not be relied on before it is synced.
		if err := Sync(l.path(l.segment)); err != nil {
			return nil, err
		}
		data, err := os.ReadFile(l.path(l.segment))
		if err != nil {
			return nil, err
		}
		for record, rest := next(data); record != nil; record, rest = next(rest) {
			if err := visit(l.segment, record); errors.Is(err, ErrStale) {
				break
			} else if err != nil {
				return nil, err
			}
		}
	}
	return l, nil
}

// next returns nil at zeros, and at a record that is torn.
func next(data []byte) (record, rest []byte) {
	if len(data) < headerBytes {
		return nil, nil
	}
	length, sum, body := int64(binary.LittleEndian.Uint32(data)), binary.LittleEndian.Uint32(data[4:]), data[headerBytes:]
	if length == 0 || length > int64(len(body)) || crc32.Checksum(body[:length], castagnoli) != sum {
		return nil, nil
	}
	return body[:length], body[length:]
}

func (l *Log) path(segment Segment) string {
	return filepath.Join(l.dir, fmt.Sprintf("%016d%s", segment, suffix))
}

func (l *Log) retiredPath(segment Segment) string {
	return strings.TrimSuffix(l.path(segment), suffix) + retiredSuffix
}

// numbered lists the files with a suffix, in order.
func (l *Log) numbered(suffix string) ([]Segment, error) {
	entries, err := os.ReadDir(l.dir)
	var segments []Segment
	for _, entry := range entries {
		name, isSegment := strings.CutSuffix(entry.Name(), suffix)
		if number, err := strconv.ParseUint(name, 10, 64); isSegment && err == nil {
			segments = append(segments, Segment(number))
		}
	}
	slices.Sort(segments)
	return segments, err
}

// Record encodes itself, backwards from the end of a buffer of its size. It must not be empty.
type Record interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// Append returns once the records are synced, with the segment that holds them. After an error the
// log must not be used again.
func (l *Log) Append(records []Record) (Segment, error) {
	if l.file == nil || l.offset >= segmentBytes {
		if err := l.startSegment(); err != nil {
			return 0, err
		}
	}
	end := len(l.buffer)
	for _, record := range records {
		end += headerBytes + record.SizeVT()
	}
	length := wholeBlocks(end + headerBytes)
	// A large append pays for its own metadata, and zeros behind it would only slow it.
	if grown := l.offset + int64(length); grown > l.size {
		if growth := int(min(max(l.size, minGrowthBytes), maxGrowthBytes)); length < maxGrowthBytes/16 {
			length += growth
		}
		l.size = l.offset + int64(length)
	}
	if cap(l.buffer) < length {
		l.buffer = append(aligned(length), l.buffer...)
	}
	for _, record := range records {
		start := len(l.buffer)
		l.buffer = l.buffer[:start+headerBytes+record.SizeVT()]
		payload := l.buffer[start+headerBytes:]
		if _, err := record.MarshalToSizedBufferVT(payload); err != nil {
			return 0, err
		}
		binary.LittleEndian.PutUint32(l.buffer[start:], uint32(len(payload)))
		binary.LittleEndian.PutUint32(l.buffer[start+4:], crc32.Checksum(payload, castagnoli))
	}
	clear(l.buffer[end:length])
	if err := writeSynced(l.file, l.buffer[:length], l.offset); err != nil {
		return 0, err
	}

	full := end / blockBytes * blockBytes
	tail := l.buffer[full:]
	if cap(l.buffer) > maxSpareBytes && end < minGrowthBytes {
		l.buffer = aligned(blockBytes)
	}
	l.buffer, l.offset = append(l.buffer[:0], tail...), l.offset+int64(full)
	return l.segment, nil
}

func (l *Log) startSegment() (err error) {
	if err := l.Close(); err != nil {
		return err
	}
	l.segment++
	l.buffer, l.offset, l.size = l.buffer[:0], 0, 0
	path, flags := l.path(l.segment), os.O_CREATE|os.O_EXCL
	select {
	case retired := <-l.retired:
		info, err := os.Stat(retired)
		if err = errors.Join(err, os.Rename(retired, path)); err != nil {
			return err
		}
		l.size, flags = info.Size(), 0
	default:
	}
	if l.file, err = openSynced(path, flags); err != nil {
		return err
	}
	return Sync(l.dir)
}

// Remove drops the segments before one, oldest first, so that a crash leaves no hole. It must not
// run beside itself.
func (l *Log) Remove(before Segment) error {
	segments, err := l.numbered(suffix)
	for _, segment := range segments {
		switch {
		case err != nil || segment >= before:
		case len(l.retired) < maxRetired:
			err = l.retire(segment)
		default:
			err = errors.Join(os.Remove(l.path(segment)), Sync(l.dir))
		}
	}
	return err
}

func (l *Log) retire(segment Segment) error {
	path := l.retiredPath(segment)
	if err := errors.Join(os.Rename(l.path(segment), path), Sync(l.dir)); err != nil {
		return err
	}
	file, err := openSynced(path, 0)
	if err != nil {
		return err
	}
	if err := errors.Join(writeSynced(file, aligned(blockBytes)[:blockBytes], 0), file.Close()); err != nil {
		return err
	}
	l.retired <- path
	return nil
}

// Close releases the open segment.
func (l *Log) Close() error {
	if l.file == nil {
		return nil
	}
	return l.file.Close()
}

// Sync makes a file, or the entries of a directory, durable.
func Sync(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func wholeBlocks(bytes int) int { return (bytes + blockBytes - 1) / blockBytes * blockBytes }

// aligned returns an empty buffer that starts on a block, as writes that bypass the page cache need.
func aligned(capacity int) []byte {
	memory := make([]byte, capacity+blockBytes)
	skip := int(-uintptr(unsafe.Pointer(&memory[0])) % blockBytes)
	return memory[skip : skip : skip+capacity]
}
