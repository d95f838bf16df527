package store

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"example.com/kestrel/internal/disk/wal"
)

const (
	// A run's seal exceeds the one before it by at most this much, so that its records can be
	// recognized even if the first of them is damaged.
	maxSealStep = 1 << 16
	// A record ends with its seal and its count of synced writes, each a tag and eight bytes.
	sealField, syncedField = 4, 5
	fieldBytes             = 9
)

// newSeal draws the secret of the segments that one run writes. Last is that of the run before, or zero.
func newSeal(last uint64) uint64 {
	var secret [8]byte
	_, _ = rand.Read(secret[:]) // It never fails.
	drawn := binary.LittleEndian.Uint64(secret[:])
	if last != 0 {
		drawn = last + 1 + drawn%(maxSealStep-1)
	}
	return drawn | 1
}

// trailer reads the last two fields of what may be a record, without decoding the rest.
func trailer(encoded []byte) (seal, synced uint64) {
	field := func(number protowire.Number, fromEnd int) uint64 {
		at := len(encoded) - fromEnd*fieldBytes
		if at < 0 || uint64(encoded[at]) != protowire.EncodeTag(number, protowire.Fixed64Type) {
			return 0
		}
		return binary.LittleEndian.Uint64(encoded[at+1:])
	}
	return field(sealField, 2), field(syncedField, 1)
}

// checkEnd tells a torn end of the log from damage. Only the last append can be torn, so no record
// beyond the end may say that more was synced than the survey has found.
func (v *survey) checkEnd(log *wal.Log) error {
	found, err := log.Search(v.segment, func(segment wal.Segment, encoded []byte) bool {
		seal, synced := trailer(encoded)
		if seal == 0 || synced <= v.identity.GetWrites() {
			return false
		}
		// A log with no seal so far is new or from 0.3.0, and the next run's may be any.
		return v.seal == 0 && segment > v.segment || v.seal != 0 && seal-v.seal <= maxSealStep
	})
	if found != 0 {
		return fmt.Errorf("%w: log segment %d has lost writes that were synced", ErrCorrupt, found)
	}
	return err
}
