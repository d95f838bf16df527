package lease

import (
	"cmp"

	"example.com/kestrel/internal/wire"
)

// Follow answers a stream query that has news, and returns the query that continues after the answer.
func (s *State) Follow(encoded []byte) (answer, next []byte, news bool) {
	var query wire.Query
	// A query that does not decode names no session.
	_ = query.UnmarshalVTUnsafe(encoded)
	place := cmp.Or(query.GetStream(), &wire.StreamQuery{})
	page, news := s.stream(place)
	if !news {
		return nil, nil, false
	}
	if page.Code == wire.Code_OK {
		page.After = place.After
		place.Attachment, place.After = cmp.Or(place.Attachment, page.Index), page.Position
		next = wire.Encode(&query)
	}
	return s.spare.encode(page), next, true
}
