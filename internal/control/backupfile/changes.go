package backupfile

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/durable"
)

// A backup that is followed has a second file, to which the batches of a feed are appended:
//
//	head | frame ...
//	head: "kestrel-changes 1\n" | frames with lengths, to the end of the first block
//	frame: the payload's length (4) | its CRC-32C (4) | payload
//	payload: 'b' | FeedBatch, or 'm' | the backup's source (8) | Unix time, or lengthFlag and a length (8)
//
// The second kind is a mark. One follows the head, and another each sync. The file has every write from before its time.
// A bad frame with a mark behind it is damage, and one without is an append that a crash has torn.
//
// The head's first length is set after each sync, and so shows a copy that was cut short. The others only keep changes out of the
// block that this writes again. Files of 0.6.0 have no lengths, and that release takes them for times of no consequence.
const (
	// ChangesSuffix is added to the backup's name.
	ChangesSuffix = ".changes"

	changesHeader     = "kestrel-changes 1\n"
	frameHeaderBytes  = 8
	batchTag, markTag = 'b', 'm'
	bufferBytes       = 1 << 20

	lengthFlag = 1 << 63
	markBytes  = frameHeaderBytes + 1 + 8 + 8
	// headMarks puts the last of them wholly past a block of 4 KiB.
	headMarks = 4096/markBytes + 2
	headBytes = len(changesHeader) + headMarks*markBytes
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

func appendMark(data []byte, source, stamp uint64) []byte {
	return appendFrame(data, binary.BigEndian.AppendUint64(markPrefix(source), stamp))
}

func appendLength(data []byte, source uint64, length int64) []byte {
	return appendMark(data, source, lengthFlag|uint64(length))
}

func head(source uint64, synced int64) []byte {
	data := appendLength([]byte(changesHeader), source, synced)
	for len(data) < headBytes {
		data = appendLength(data, source, 0)
	}
	return data
}

func openLocked(path string, flag int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|flag, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: another command may be writing it: %w", path, err), file.Close())
	}
	return file, nil
}

// Beginning is the file of changes of a backup that has yet to appear. It is written first, so that
// a command can resume whenever the backup is there, and can otherwise start again.
type Beginning struct{ file *os.File }

// BeginChanges makes or locks the file, which must hold no change.
func BeginChanges(path string) (*Beginning, error) {
	file, err := openLocked(path, os.O_CREATE)
	if err != nil {
		return nil, err
	}
	for in := bufio.NewReader(from(file, int64(len(changesHeader)))); ; {
		payload, err := readFrame(in)
		if batch, _ := decodeBatch(payload); len(batch.GetChanges()) > 0 {
			err = fmt.Errorf("%s has the changes of another backup: %w", path, fs.ErrExist)
		}
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		if payload == nil {
			return &Beginning{file}, nil
		}
	}
}

// Start saves a cursor that is no later than the backup, which has every write from before asOf.
func (b *Beginning) Start(source uint64, cursor map[string]string, asOf time.Time) error {
	data := appendMark(nil, source, uint64(asOf.Unix()))
	for home, position := range cursor {
		data = appendBatch(data, &kestrelv1.FeedBatch{Kind: kestrelv1.FeedBatch_PROGRESS, Home: home, Position: position})
	}
	data = appendMark(append(head(source, int64(headBytes+len(data))), data...), source, uint64(asOf.Unix()))
	if err := replaceFrom(b.file, 0, data); err != nil {
		return err
	}
	return durable.Sync(filepath.Dir(b.file.Name()))
}

// Close releases the file.
func (b *Beginning) Close() error { return b.file.Close() }

// replaceFrom gives a file a new end, which it syncs. The next write goes behind that.
func replaceFrom(file *os.File, offset int64, data []byte) error {
	if err := file.Truncate(offset); err != nil {
		return err
	}
	if _, err := file.Seek(offset, io.SeekStart); err != nil {
		return err
	}
	if _, err := file.Write(data); err != nil {
		return err
	}
	return file.Sync()
}

// Changes appends to such a file. It is safe for concurrent use.
type Changes struct {
	file    *os.File
	source  uint64
	hasHead bool

	mu       sync.Mutex
	buffer   *bufio.Writer
	asOf     int64
	unsynced bool
}

// ResumeChanges checks a file, drops a torn end, and returns the cursor at which its feed resumes.
func ResumeChanges(path string, source uint64) (_ *Changes, cursor map[string]string, err error) {
	file, err := openLocked(path, 0)
	if err != nil {
		return nil, nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
		}
	}()
	cursor = map[string]string{}
	s, err := scanChanges(file, source, func(batch *kestrelv1.FeedBatch, _ scanned) { cursor[batch.Home] = batch.Position })
	if err := cmp.Or(err, s.damage); err != nil {
		return nil, nil, err
	}
	// Only what lies before the last mark has surely been synced. After a failed sync the kernel still
	// shows the rest, but will never save it, so that is written anew.
	unsure := make([]byte, s.end-s.lastMark)
	if _, err := file.ReadAt(unsure, s.lastMark); err != nil {
		return nil, nil, err
	}
	if err := replaceFrom(file, s.lastMark, unsure); err != nil {
		return nil, nil, err
	}
	if s.lostHead {
		// The feed gives again whatever the file lacks.
		s.synced = s.end
		if _, err := file.WriteAt(head(source, s.synced), 0); err != nil {
			return nil, nil, err
		}
	}
	return &Changes{file: file, source: source, hasHead: s.synced > 0, buffer: bufio.NewWriterSize(file, bufferBytes), asOf: s.asOf.Unix()}, cursor, nil
}

// Date says that every write from before a time has been appended. The next Sync saves that, to the second.
func (c *Changes) Date(asOf time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if asOf.Unix() != c.asOf {
		c.asOf, c.unsynced = asOf.Unix(), true
	}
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
	synced, err := c.file.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	if _, err := c.file.Write(appendMark(nil, c.source, uint64(c.asOf))); err != nil || !c.hasHead {
		return err
	}
	_, err = c.file.WriteAt(appendLength(nil, c.source, synced), int64(len(changesHeader)))
	return err
}

// Close releases the file, and saves nothing.
func (c *Changes) Close() error { return c.file.Close() }
