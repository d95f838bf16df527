package main

import (
	"cmp"
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/core/search/query"
	"example.com/kestrel/internal/lab/searchsim"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/table"
	"example.com/kestrel/internal/wire/searchwire"
)

// peer is what the collector and FOCUS have in common. Both use the product's messages, tables and
// ages, so that only the designs differ. Nodes never restart here, so there is one epoch.
type peer struct {
	searchsim.Boot
	clocks map[string]*clock.Peer
	// asked has the node's own queries, oldest first.
	asked []*asked
}

type asked struct {
	gossip.Result
	id       uint64
	query    *query.Query
	deadline clock.Time
	done     func(gossip.Result)
	// waiting has the nodes yet to answer, and unasked the regions yet to be asked.
	waiting map[string]bool
	unasked []string
}

const epoch = 1

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newPeer(boot searchsim.Boot) peer { return peer{Boot: boot, clocks: map[string]*clock.Peer{}} }

func (*peer) Epoch() clock.Epoch                         { return epoch }
func (*peer) Reading(now clock.Time) clock.Time          { return now }
func (*peer) SetTopology(*topology.Topology, clock.Time) {}

func (p *peer) Due() clock.Time {
	if len(p.asked) == 0 {
		return clock.Forever
	}
	return p.asked[0].deadline
}

func (p *peer) Tick(now clock.Time) {
	for now >= p.Due() {
		p.finish(p.asked[0])
	}
}

func (p *peer) ask(q *query.Query, now clock.Time, done func(gossip.Result)) *asked {
	a := &asked{id: uint64(p.Random.Uint32()), query: q, deadline: now.Add(gossip.Deadline), done: done, waiting: map[string]bool{}}
	p.asked = append(p.asked, a)
	return a
}

// absorb adds an answer to its query, and returns that unless it has ended.
func (p *peer) absorb(from string, m *searchwire.Message) *asked {
	place := slices.IndexFunc(p.asked, func(a *asked) bool { return a.id == m.Answer.Id && a.waiting[from] })
	if place < 0 {
		return nil
	}
	a, base := p.asked[place], clock.FromMicroseconds(m.YourReading)
	delete(a.waiting, from)
	a.Rows = append(a.Rows, must(table.Decode(m.Answer.Rows, base))...)
	a.Covers = append(a.Covers, handover.DecodeCovers(m.Answer.Coverage, base)...)
	return a
}

func (p *peer) finish(a *asked) {
	p.asked = slices.DeleteFunc(p.asked, func(other *asked) bool { return other == a })
	if len(a.waiting)+len(a.unasked) > 0 && !enough(a.query, a.Rows) {
		a.Covers = append(a.Covers, handover.Cover{Gap: kestrelv1.Coverage_UNREACHABLE})
	}
	a.Rows = best(a.query, a.Rows)
	a.done(a.Result)
}

func enough(q *query.Query, rows []table.Row) bool { return q.Order() == "" && len(rows) >= q.Wanted() }

func best(q *query.Query, rows []table.Row) []table.Row {
	if q.Order() != "" {
		slices.SortFunc(rows, func(a, b table.Row) int { return cmp.Compare(q.Rank(&a), q.Rank(&b)) })
	}
	return rows[:min(len(rows), q.Wanted())]
}

func toBlocks(rows []table.Row, now clock.Time) []table.Block {
	return must(table.DecodeBlocks(table.Encode(rows, now), now))
}

// filter appends a site's matches.
func (p *peer) filter(found []table.Row, q *query.Query, blocks []table.Block) []table.Row {
	for _, block := range blocks {
		for place := range q.Filter(&block, block.All, p.Fleet.RegionOf(block.Row(0).Site)).Places {
			row := block.Row(place)
			if q.Request.Count {
				row = row.Bare()
			}
			found = append(found, row)
		}
	}
	if q.Order() != "" && len(found) > 4*q.Wanted() {
		return best(q, found)
	}
	return found
}

func (p *peer) stamp(to string, m *searchwire.Message, now clock.Time) []byte {
	m.Version, m.Epoch, m.Reading = 1, epoch, now.Microseconds()
	if known := p.clocks[to]; known != nil {
		m.YourEpoch, m.YourReading = epoch, known.At(now).Microseconds()
	}
	return must(m.MarshalVT())
}

func (p *peer) open(from string, payload []byte, now clock.Time) *searchwire.Message {
	m := &searchwire.Message{}
	must(0, m.UnmarshalVT(payload))
	if m.Request != nil && len(m.Request.Regions) > 0 {
		from = m.Request.Regions[0]
	}
	if p.clocks[from] == nil {
		p.clocks[from] = &clock.Peer{}
	}
	p.clocks[from].Observe(epoch, clock.FromMicroseconds(m.Reading), now)
	return m
}
