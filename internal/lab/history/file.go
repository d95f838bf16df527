package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
)

// A history is the header, then each operation as a length byte and that many bytes of varints,
// then a zero length. The end mark tells a whole history from one whose writer died.
const header = "kestrel history 1\n"

const (
	fields      = 12
	bufferBytes = 64 << 10
)

// Writer appends operations to a stream. It is safe for concurrent use.
type Writer struct {
	mutex sync.Mutex
	out   *bufio.Writer
}

// NewWriter starts a history.
func NewWriter(out io.Writer) *Writer {
	w := &Writer{out: bufio.NewWriterSize(out, bufferBytes)}
	_, _ = w.out.WriteString(header) // The buffer keeps its first error for Close.
	return w
}

// Add appends an operation. Close reports any error.
func (w *Writer) Add(op Op) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	encoded := append(w.out.AvailableBuffer(), 0)
	for _, field := range [fields]int64{
		int64(op.Kind), int64(op.Outcome), int64(op.Flags), int64(op.Record), int64(op.Controller), int64(op.Sequence),
		int64(op.End), int64(op.End - op.Start), int64(op.Start - op.Due), int64(op.Fence), int64(op.Version), int64(op.Value),
	} {
		encoded = binary.AppendVarint(encoded, field)
	}
	encoded[0] = byte(len(encoded) - 1)
	_, _ = w.out.Write(encoded)
}

// Close marks the history as whole and flushes it. Readers ignore what is added afterwards.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_ = w.out.WriteByte(0)
	return w.out.Flush()
}

// Scan calls each for every operation of a history, and fails unless the history is whole.
func Scan(in io.Reader, each func(Op)) error {
	buffered := bufio.NewReaderSize(in, bufferBytes)
	encoded := make([]byte, 1<<8)
	if _, err := io.ReadFull(buffered, encoded[:len(header)]); err != nil || string(encoded[:len(header)]) != header {
		return errors.Join(errors.New("not a history of this version"), err)
	}
	for {
		length, err := buffered.ReadByte()
		if err == nil {
			_, err = io.ReadFull(buffered, encoded[:length])
		}
		if err != nil {
			return fmt.Errorf("history is cut short: %w", err)
		}
		if length == 0 {
			return nil
		}
		op, ok := decode(encoded[:length])
		if !ok {
			return errors.New("history holds a malformed operation")
		}
		each(op)
	}
}

// ScanFiles scans the histories in turn.
func ScanFiles(paths []string, each func(Op)) error {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(Scan(file, each), file.Close()); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func decode(encoded []byte) (Op, bool) {
	var f [fields]int64
	for i := range f {
		field, length := binary.Varint(encoded)
		if length <= 0 {
			return Op{}, false
		}
		f[i], encoded = field, encoded[length:]
	}
	op := Op{
		Kind: Kind(f[0]), Outcome: Outcome(f[1]), Flags: Flags(f[2]),
		Record: uint32(f[3]), Controller: int32(f[4]), Sequence: uint32(f[5]),
		End: Time(f[6]), Start: Time(f[6] - f[7]), Due: Time(f[6] - f[7] - f[8]),
		Fence: uint64(f[9]), Version: uint64(f[10]), Value: uint64(f[11]),
	}
	return op, len(encoded) == 0 && op.Kind < kinds && op.Outcome < outcomes
}
