package lease

import "example.com/kestrel/internal/wire"

// WantingTopic is that of the queries that wait for [State.Wanting]. It is no home's and no session's.
const WantingTopic = "/wanting"

// wanting has news for a surveyor if more records want an heir than it knows of, or none does any more.
func (s *State) wanting(known uint64) (answer *wire.Answer, news bool) {
	return &wire.Answer{Wanting: s.Wanting}, s.Wanting > known || s.Wanting == 0 && known > 0
}
