package lease

import "example.com/kestrel/internal/wire"

// Smaller answers are not worth keeping the memory of.
const recycledBytes = 16 << 10

// spare is the memory that one page of values leaves to the next. A cell that is read, moved or failed
// over would otherwise make garbage of all its values twice, and each collection visits every record.
type spare struct {
	// values holds the runs that have been read for the page that is being made.
	values []byte
	answer []byte
}

// encode ends a page.
func (s *spare) encode(answer *wire.Answer) []byte {
	size, buffer := answer.SizeVT(), s.answer
	switch {
	case size < recycledBytes:
		buffer = make([]byte, size)
	case size > cap(buffer):
		// The next page may be a little larger.
		buffer = make([]byte, size, size+size/8)
	default:
		s.answer = nil
	}
	s.values = s.values[:0]
	return wire.EncodeInto(buffer[:size], answer)
}

// Recycle implements serving.Recycling.
func (s *State) Recycle(answer []byte) {
	if cap(answer) > max(cap(s.spare.answer), recycledBytes) {
		s.spare.answer = answer
	}
}

// Rest implements serving.Recycling.
func (s *State) Rest() { s.spare = spare{} }
