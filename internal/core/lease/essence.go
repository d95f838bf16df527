package lease

import (
	"encoding/binary"
	"strings"

	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/hostwire"
)

// Essence implements replica.Comparable. It takes what callers can see and every release has saved alike: values, records' versions,
// fences, owners, queues and labels, the fence counter, and which sessions, homes and hosts there are.
//
// The rest is bookkeeping that depends on the release that saved it. A record that was last saved by 0.3.0 lacks its value's size,
// for one, while a replica that replayed the same entry later has it. A difference there that matters soon shows in what is taken.
func (*State) Essence(scratch []byte, key string, value []byte) []byte {
	var err error
	switch {
	case strings.HasPrefix(key, valuePrefix):
		return value
	case strings.HasPrefix(key, recordPrefix):
		var r wire.SavedRecord
		err = r.UnmarshalVTUnsafe(value)
		scratch = appendNumbers(scratch, r.Version, r.Fence, r.Owner.GetSession(), uint64(len(r.Queue)))
		for _, waiter := range r.Queue {
			scratch = appendNumbers(scratch, waiter.Session)
		}
		for _, label := range [...]string{r.Bundle, r.Pool, r.Origin} {
			scratch = append(appendNumbers(scratch, uint64(len(label))), label...)
		}
	case strings.HasPrefix(key, sessionPrefix):
		var session wire.SavedSession
		err = session.UnmarshalVTUnsafe(value)
		scratch = appendNumbers(scratch, session.Attachment)
	case strings.HasPrefix(key, homePrefix):
		var h wire.HomeState
		err = h.UnmarshalVTUnsafe(value)
		scratch = appendNumbers(scratch, uint64(h.Phase), h.Epoch)
	case strings.HasPrefix(key, hostsPrefix) && !strings.HasSuffix(key, "/"):
		var listing hostwire.Listing
		if err = listing.UnmarshalVTUnsafe(value); !listing.Struck {
			scratch = appendNumbers(scratch, listing.Host)
		}
	case key == cellKey:
		var cell wire.SavedCell
		if err = cell.UnmarshalVTUnsafe(value); cell.Fence != 0 {
			scratch = appendNumbers(scratch, cell.Fence)
		}
	}
	if err != nil {
		return value
	}
	return scratch
}

func appendNumbers(to []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		to = binary.AppendUvarint(to, number)
	}
	return to
}
