package revert

import (
	"bufio"
	"errors"
	"os"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/api/kestrelv1"
)

// pastRecord is a record as the backup has it.
type pastRecord struct {
	// BackupRecord has no value, which lies in the spool.
	*kestrelv1.BackupRecord
	digest uint64
	value  span
	// listed says that the record exists now.
	listed bool
}

// lotName tells a home's bundles apart, as of the moment.
type lotName struct {
	bundle, pool string
	lot          uint64
}

// pastHome is what the backup has of one home.
type pastHome struct {
	// records has those under the prefix in key order, and byKey the same.
	records []*pastRecord
	byKey   map[string]*pastRecord
	// outside has a key of each bundle that reaches beyond the prefix.
	outside map[lotName]string
}

func newPastHome() *pastHome {
	return &pastHome{byKey: map[string]*pastRecord{}, outside: map[lotName]string{}}
}

func lotOf(r *kestrelv1.BackupRecord) lotName { return lotName{r.Bundle, r.Pool, r.Lot} }

func (h *pastHome) add(r *kestrelv1.BackupRecord, values *spool) error {
	past := &pastRecord{BackupRecord: r, digest: xxhash.Sum64(r.Value)}
	h.records, h.byKey[r.Key] = append(h.records, past), past
	var err error
	past.value, err = values.add(r.Value)
	r.Value = nil
	return err
}

// span is a place in a spool.
type span struct {
	offset int64
	bytes  int
}

// spool keeps the old values in a file that has no name, so that they need not fit in memory. One goroutine adds them all,
// and then any may read.
type spool struct {
	file   *os.File
	buffer *bufio.Writer
	length int64
}

func newSpool() (*spool, error) {
	file, err := os.CreateTemp("", "kestrel-revert-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &spool{file: file, buffer: bufio.NewWriterSize(file, 1<<20)}, nil
}

func (s *spool) add(value []byte) (span, error) {
	added := span{s.length, len(value)}
	s.length += int64(len(value))
	_, err := s.buffer.Write(value)
	return added, err
}

func (s *spool) read(at span) ([]byte, error) {
	value := make([]byte, at.bytes)
	_, err := s.file.ReadAt(value, at.offset)
	return value, err
}
