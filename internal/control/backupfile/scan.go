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
	"time"

	"example.com/kestrel/api/kestrelv1"
)

// ErrPartial says that a file of changes is whole only up to some point.
var ErrPartial = errors.New("later changes are lost")

// scanned is what a file of changes holds.
type scanned struct {
	// The whole frames go up to end, and the last mark among them begins at lastMark.
	end, lastMark int64
	// asOf is that mark's time.
	asOf time.Time
	// synced is how long the file has once been, by its head. It is zero if it has none.
	synced int64
	// damage is set if anything but a torn end is wrong with the frames.
	damage error
	// lostHead says that the head's length cannot be read.
	lostHead bool
}

// lack says why the file may be without changes that were once saved in it, or is nil.
func (s scanned) lack() error {
	if s.damage == nil && s.lostHead {
		return fmt.Errorf("%w, so it cannot tell whether %w", damagedf("its first block is damaged"), ErrPartial)
	}
	if s.damage == nil && s.end < s.synced {
		return fmt.Errorf("%w, so %w", damagedf("only %d of its %d bytes are there, as in a copy that was cut short", s.end, s.synced), ErrPartial)
	}
	return s.damage
}

// scanChanges visits each batch with what lies before it, up to the first bad frame.
func scanChanges(file *os.File, source uint64, visit func(*kestrelv1.FeedBatch, scanned)) (scanned, error) {
	s, err := scanHead(file, source)
	if err != nil {
		return s, err
	}
	for in := bufio.NewReaderSize(from(file, s.end), bufferBytes); ; {
		payload, err := readFrame(in)
		if err != nil {
			return s, err
		}
		switch stamp, isMark := stampOf(payload, source); {
		case isMark:
			s.lastMark, s.asOf = s.end, time.Unix(int64(stamp), 0)
		case s.asOf.IsZero():
			return s, damagedf("its start is damaged, or the changes are those of another backup")
		case payload == nil:
			torn, err := isTorn(file, s.end, markPrefix(source))
			if !torn {
				s.damage = fmt.Errorf("%w, so %w", damagedf("it is damaged after byte %d", s.end), ErrPartial)
			}
			return s, err
		default:
			batch, err := decodeBatch(payload)
			if err != nil {
				return s, err
			}
			visit(batch, s)
		}
		s.end += int64(frameHeaderBytes + len(payload))
	}
}

// scanHead ends where the first mark with a time must be.
func scanHead(file *os.File, source uint64) (s scanned, _ error) {
	found := make([]byte, headBytes)
	if _, err := file.ReadAt(found, 0); unlessEnd(err) != nil {
		return s, err
	}
	if !bytes.HasSuffix(found, appendLength(nil, source, 0)) {
		if s.end = int64(len(changesHeader)); !bytes.HasPrefix(found, []byte(changesHeader)) {
			return s, damagedf("it does not start like a file of changes")
		}
		if bytes.Contains(found, appendLength(nil, source, 0)) || firstStamp(found, source)&lengthFlag != 0 {
			return s, damagedf("its start is damaged or cut short")
		}
		return s, nil
	}
	s.end, s.synced = int64(headBytes), int64(firstStamp(found, source)&^lengthFlag)
	s.lostHead = s.synced == 0 || !bytes.Equal(found, head(source, s.synced))
	return s, nil
}

// firstStamp is zero unless a file's start has a whole mark.
func firstStamp(start []byte, source uint64) uint64 {
	payload, _ := readFrame(bytes.NewReader(start[len(changesHeader):])) // Memory gives no error.
	stamp, _ := stampOf(payload, source)
	return stamp
}

func stampOf(payload []byte, source uint64) (stamp uint64, isMark bool) {
	rest, isMark := bytes.CutPrefix(payload, markPrefix(source))
	if !isMark || len(rest) != 8 {
		return 0, false
	}
	return binary.BigEndian.Uint64(rest), true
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

// isTorn reports whether no mark lies behind a bad frame, which may itself be one.
func isTorn(file *os.File, bad int64, mark []byte) (bool, error) {
	chunk := make([]byte, bufferBytes+len(mark))
	for offset := bad + frameHeaderBytes + 1; ; offset += bufferBytes {
		n, err := file.ReadAt(chunk, offset)
		if bytes.Contains(chunk[:n], mark) {
			// A running follower may have finished the frame, and gone on, since it was read.
			payload, err := readFrame(from(file, bad))
			return payload != nil, err
		}
		if err != nil {
			return true, unlessEnd(err)
		}
	}
}
