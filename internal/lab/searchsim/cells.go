package searchsim

import (
	"time"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/hostwire"
)

const (
	// cellDelay is each half of a call to a cell, with its commit.
	cellDelay = 60 * time.Millisecond
	// errandTimeout is when a node gives a call up. One that is late may apply afterwards.
	errandTimeout = 6 * time.Second
)

// cell is the real state machine of the cell that has a region's homes. Its majority is on side 0 of any split.
type cell struct {
	*lease.State
	index uint64
}

type memoryTable map[string][]byte

func (t memoryTable) Get(key string) ([]byte, bool) {
	value, found := t[key]
	return value, found
}
func (t memoryTable) Set(key string, value []byte) { t[key] = value }
func (t memoryTable) Delete(key string)            { delete(t, key) }

func (s *Sim) foundCells() {
	s.cells, s.CellsDown = map[string]*cell{}, map[string]bool{}
	for _, site := range s.Sites {
		if s.cells[site.Region] == nil {
			s.cells[site.Region] = &cell{State: lease.New()}
			must(s.cells[site.Region].Load(memoryTable{}, func(string, func(string, []byte) error) error { return nil }))
		}
		s.cells[site.Region].apply(&wire.Operation{Kind: &wire.Operation_AddHome{AddHome: &wire.AddHome{Home: site.Name}}})
	}
}

func (c *cell) apply(operation *wire.Operation) *wire.Result {
	c.index++
	operation.Id, operation.Since = c.index, c.index-1
	results := &wire.Results{}
	must(results.UnmarshalVT(c.Apply(c.index, wire.Encode(&wire.Command{Operations: []*wire.Operation{operation}}), true)))
	return results.Results[0]
}

func (c *cell) query(query *hostwire.HostsQuery) []*hostwire.HostList {
	encoded, _ := c.Query(wire.Encode(&wire.Query{Kind: &wire.Query_Hosts{Hosts: query}}))
	answer := &wire.Answer{}
	must(answer.UnmarshalVT(encoded))
	return answer.Hosts
}

// serve returns nil if the cell refuses.
func (c *cell) serve(errand *gossip.Errand) []*hostwire.HostList {
	if errand.Amend == nil {
		return c.query(errand.Query)
	}
	if result := c.apply(&wire.Operation{Kind: &wire.Operation_AmendHosts{AmendHosts: errand.Amend}}); result.Code == wire.Code_OK {
		return []*hostwire.HostList{{Revision: result.Count}}
	}
	return nil
}

func (s *Sim) runErrands(site *Site) {
	node, ok := site.Node.(*KestrelNode)
	if !ok {
		return
	}
	for _, errand := range node.Errands() {
		for _, region := range s.Fleet.Regions {
			if errand.Home == "" || s.byName[errand.Home].Region == region.Name {
				s.callCell(site, node, region.Name, errand)
			}
		}
	}
}

func (s *Sim) callCell(site *Site, node *KestrelNode, region string, errand *gossip.Errand) {
	s.Errands++
	if s.TamperErrand != nil {
		s.TamperErrand(s, errand)
	}
	ended := false
	end := func(lists []*hostwire.HostList) {
		if ended || site.Node != node {
			return
		}
		ended = true
		s.step(site, func(now clock.Time) {
			switch {
			case len(errand.Query.GetFind()) > 0:
				node.Found(lists, now)
			case lists == nil:
				node.Failed(errand, now)
			default:
				node.Done(errand, lists[0], now)
			}
		})
	}
	travel := func(to *process, arrive func()) {
		delay := cellDelay + s.lag()
		if s.random.Float64() < s.Late {
			delay += s.upTo(longestDelay)
		}
		if site.Side == 0 && !s.CellsDown[region] && s.random.Float64() >= s.Lost {
			s.after(delay, to, arrive)
		}
	}
	s.after(errandTimeout, &site.server, func() { end(nil) })
	travel(nil, func() {
		lists := s.cells[region].serve(errand)
		travel(&site.server, func() { end(lists) })
	})
}
