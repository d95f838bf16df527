package backupfile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/durable"
)

// A backup that is followed has a second file, to which the batches of a feed are appended:
//
//	"kestrel-changes 1\n" | frame ...
//	frame: the payload's length (4) | its CRC-32C (4) | payload
//	payload: 'b' | FeedBatch, or 'm' | the backup's source (8) | Unix time (8)
//
// The second kind is a mark. One comes first, and another after each sync. So a bad frame with a mark behind it is
// damage, and one without is an append that a crash has torn.
const (
	// ChangesSuffix is added to the backup's name.
	ChangesSuffix = ".changes"

	changesHeader     = "kestrel-changes 1\n"
	frameHeaderBytes  = 8
	batchTag, markTag = 'b', 'm'
	bufferBytes       = 1 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendFrame(data, payload []byte) []byte {
	data = binary.LittleEndian.AppendUint32(data, uint32(len(payload)))
	data = binary.LittleEndian.AppendUint32(data, crc32.Checksum(payload, castagnoli))
	return append(data, payload...)
}

func appendBatch(data []byte, batch *kestrelv1.FeedBatch) []byte {
	payload := make([]byte, 1+batch.SizeVT())
	payload[0] = batchTag
	_, _ = batch.MarshalToSizedBufferVT(payload[1:]) // Generated encoders do not fail.
	return appendFrame(data, payload)
}

func markPrefix(source uint64) []byte { return binary.BigEndian.AppendUint64([]byte{markTag}, source) }

func appendMark(data []byte, source uint64) []byte {
	return appendFrame(data, binary.BigEndian.AppendUint64(markPrefix(source), uint64(time.Now().Unix())))
}

// StartChanges makes the file of a backup's changes, with a cursor that is no later than the backup.
func StartChanges(path string, source uint64, cursor map[string]string) error {
	data := appendMark([]byte(changesHeader), source)
	for home, position := range cursor {
		data = appendBatch(data, &kestrelv1.FeedBatch{Kind: kestrelv1.FeedBatch_PROGRESS, Home: home, Position: position})
	}
	err := renameio.WriteFile(path, appendMark(data, source), 0o600, renameio.WithTempDir(filepath.Dir(path)))
	return errors.Join(err, durable.Sync(filepath.Dir(path)))
}

// Changes appends to such a file. It is safe for concurrent use.
type Changes struct {
	file   *os.File
	source uint64

	mu       sync.Mutex
	buffer   *bufio.Writer
	unsynced bool
}

// ResumeChanges checks a file, drops a torn end, and returns the cursor at which its feed resumes.
func ResumeChanges(path string, source uint64) (_ *Changes, cursor map[string]string, err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND, 0)
	if err != nil {
		return nil, nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
		}
	}()
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, nil, fmt.Errorf("another command may be writing it: %w", err)
	}
	cursor = map[string]string{}
	end, _, err := scanChanges(file, source, func(batch *kestrelv1.FeedBatch, _ int64) { cursor[batch.Home] = batch.Position })
	if err != nil {
		return nil, nil, err
	}
	return &Changes{file: file, source: source, buffer: bufio.NewWriterSize(file, bufferBytes)}, cursor, file.Truncate(end)
}

// Append adds a batch, which the next Sync saves.
func (c *Changes) Append(batch *kestrelv1.FeedBatch) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsynced = true
	_, err := c.buffer.Write(appendBatch(c.buffer.AvailableBuffer(), batch))
	return err
}

// Sync saves what has been appended. After an error the file must be closed.
func (c *Changes) Sync() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.unsynced {
		return nil
	}
	if err := errors.Join(c.buffer.Flush(), c.file.Sync()); err != nil {
		return err
	}
	c.unsynced = false
	_, err := c.file.Write(appendMark(nil, c.source))
	return err
}

// Close releases the file, and saves nothing.
func (c *Changes) Close() error { return c.file.Close() }

// scanChanges visits each batch with its offset. It returns where the whole frames end, and the time of the last mark.
func scanChanges(file *os.File, source uint64, visit func(*kestrelv1.FeedBatch, int64)) (end int64, markedAt time.Time, _ error) {
	in, mark := bufio.NewReaderSize(from(file, 0), bufferBytes), markPrefix(source)
	if line, _ := in.ReadSlice('\n'); string(line) != changesHeader {
		return 0, markedAt, damagedf("it does not start like a file of changes")
	}
	for end = int64(len(changesHeader)); ; {
		payload, err := readFrame(in)
		if err != nil {
			return 0, markedAt, err
		}
		switch stamp, isMark := bytes.CutPrefix(payload, mark); {
		case isMark && len(stamp) == 8:
			markedAt = time.Unix(int64(binary.BigEndian.Uint64(stamp)), 0)
		case markedAt.IsZero():
			return 0, markedAt, damagedf("its start is damaged, or the changes are those of another backup")
		case payload == nil:
			return end, markedAt, checkTorn(file, end, mark)
		default:
			batch, err := decodeBatch(payload)
			if err != nil {
				return 0, markedAt, err
			}
			visit(batch, end)
		}
		end += int64(frameHeaderBytes + len(payload))
	}
}

func from(file *os.File, offset int64) io.Reader {
	return io.NewSectionReader(file, offset, math.MaxInt64-offset)
}

// readFrame returns nil at the end, and at a frame that is not whole.
func readFrame(in io.Reader) ([]byte, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(in, header[:]); err != nil {
		return nil, unlessEnd(err)
	}
	length := binary.LittleEndian.Uint32(header[:])
	if length == 0 || length > maxFrameBytes {
		return nil, nil
	}
	payload := make([]byte, length)
	if _, err := io.ReadFull(in, payload); err != nil || crc32.Checksum(payload, castagnoli) != binary.LittleEndian.Uint32(header[4:]) {
		return nil, unlessEnd(err)
	}
	return payload, nil
}

func unlessEnd(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}

func decodeBatch(payload []byte) (*kestrelv1.FeedBatch, error) {
	batch := &kestrelv1.FeedBatch{}
	if len(payload) == 0 || payload[0] != batchTag || batch.UnmarshalVT(payload[1:]) != nil {
		return nil, damagedf("this release cannot read one of its changes")
	}
	return batch, nil
}

// checkTorn makes sure that no mark lies behind a bad frame, which may itself be one.
func checkTorn(file *os.File, bad int64, mark []byte) error {
	chunk := make([]byte, bufferBytes+len(mark))
	for offset := bad + frameHeaderBytes + 1; ; offset += bufferBytes {
		n, err := file.ReadAt(chunk, offset)
		if bytes.Contains(chunk[:n], mark) {
			return damagedf("it is damaged after byte %d. To go on without the later changes, cut a copy to that size", bad)
		}
		if err != nil {
			return unlessEnd(err)
		}
	}
}
