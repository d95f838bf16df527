package lease

import (
	"strings"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// mostDropped is how many lost aliases a replica remembers. The sweep finds the pointers of the others only as it comes by.
const mostDropped = 4096

// aliasNews tells the sweep of pointers where to look first. It is local, and nothing in the replicated state depends on it.
type aliasNews struct {
	dropped fifo[droppedAlias]
	// alarm is the last entry at which dead pointers may have been in the way, or a restore may have left some out.
	alarm uint64
}

type droppedAlias struct {
	index         uint64
	alias, target string
}

func (n *aliasNews) noteDropped(index uint64, alias, target string) {
	if n.dropped.push(droppedAlias{index, strings.Clone(alias), target}); n.dropped.len() > mostDropped {
		n.dropped.pop()
	}
}

func (s *State) queryAliases(query *wire.AliasQuery) *wire.AliasAnswer {
	answer := &wire.AliasAnswer{Index: s.index, Alarm: s.aliasNews.alarm}
	if len(query.GetKeys()) > 0 {
		for _, key := range query.Keys {
			if h := s.homes[limits.HomeOf(key)]; h == nil || !h.serving() {
				answer.Unserved = append(answer.Unserved, key)
			} else if r := s.records.find(key); r != nil {
				s.describeNaming(r, answer)
			}
		}
		return answer
	}
	s.listDropped(query.GetDroppedAfter(), answer)
	if s.records.named == nil || query.GetLimit() == 0 {
		return answer
	}
	scanned := 0
	s.records.named.AscendGreaterOrEqual(&record{key: query.After + "\x00"}, func(r *record) bool {
		if r.home.serving() {
			s.describeNaming(r, answer)
		}
		if scanned++; max(scanned, len(answer.Listed)+len(answer.Pointers)) >= min(int(query.Limit), limits.ListRecords) {
			answer.Next = r.key
		}
		return answer.Next == ""
	})
	s.effort += scanned * scannedEffort
	return answer
}

// listDropped lowers the answer's index if the page is full. The rest of that entry's aliases are then forgotten.
func (s *State) listDropped(after uint64, answer *wire.AliasAnswer) {
	dropped, bytes := &s.aliasNews.dropped, 0
	for i := range dropped.len() {
		d := dropped.at(i)
		if d.index <= after {
			continue
		}
		if bytes += len(d.alias) + len(d.target); bytes > pageBytes {
			answer.Index = d.index
			return
		}
		answer.Dropped = append(answer.Dropped, &wire.Pointer{Alias: d.alias, Target: d.target})
	}
}

func (s *State) describeNaming(r *record, answer *wire.AliasAnswer) {
	if r.naming == pointing {
		answer.Pointers = append(answer.Pointers, s.pointerOf(r))
	}
	for _, alias := range r.aliases() {
		answer.Listed = append(answer.Listed, &wire.Pointer{Alias: alias, Target: r.key})
	}
}
