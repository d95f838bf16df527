package stream

import "time"

// fetchedBytes is about how much of values may be on its way to a node from one cell. Every answer waits behind that, a touch's too.
const fetchedBytes = frameFetches << 20

// fetching is the window for acquires of records that may exist. Their values are taken to be like the last, or else as large as any.
type fetching struct {
	inFlight, window int
	answeredAt       time.Time
}

func (op *Operation) fetches() bool {
	acquire := op.Body.GetAcquire()
	return acquire != nil && len(acquire.Create) == 0
}

func (f *fetching) answered(count, bytes int, now time.Time) {
	if count > 0 {
		f.window = fetchedBytes / (bytes/count + 1)
		f.answeredAt = now
	}
}

// admits reports whether there is credit for an operation.
func (s *stream) admits(op *Operation, now time.Time) bool {
	f := &s.fetching
	fits := f.inFlight < frameFetches || f.inFlight < f.window && now.Sub(f.answeredAt) < KeptFor
	return s.allows(op.class) && (fits || !op.fetches())
}
