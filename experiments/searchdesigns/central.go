package main

import (
	"slices"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/core/search/query"
	"example.com/kestrel/internal/lab/searchsim"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/table"
	"example.com/kestrel/internal/wire/searchwire"
)

// collector is in the reference's most central region.
const collector = "r1-s0"

// central sends every report at once to one node, which scans them in memory for every query.
type central struct {
	peer
	// perHost sends each report in a message of its own, as hosts would without a node at their site.
	perHost bool

	sites   []string
	reports map[string][]table.Row
	places  map[string]int
	// blocks has the reports of the sites that have sent none since they were last scanned.
	blocks map[string][]table.Block
}

func startCentral(perHost bool) func(searchsim.Boot) searchsim.Node {
	return func(boot searchsim.Boot) searchsim.Node {
		return &central{
			peer: newPeer(boot), perHost: perHost,
			reports: map[string][]table.Row{}, places: map[string]int{}, blocks: map[string][]table.Block{},
		}
	}
}

func (c *central) Report(reports []gossip.Report, given clock.Epoch, born, now clock.Time) error {
	if given != epoch {
		return gossip.ErrStaleClock
	}
	rows := dated(reports, c.Self, born)
	size := len(rows)
	if c.perHost {
		size = 1
	}
	for part := range slices.Chunk(rows, size) {
		offer := &searchwire.Offer{Batch: &searchwire.Batch{Parts: [][]byte{table.Encode(part, now)}}}
		c.Send(collector, c.stamp(collector, &searchwire.Message{Offer: offer}, now))
	}
	return nil
}

func (c *central) Search(_ string, q *query.Query, now clock.Time, done func(gossip.Result)) bool {
	a := c.ask(q, now, done)
	a.waiting[collector] = true
	c.Send(collector, c.stamp(collector, &searchwire.Message{Request: &searchwire.Request{Id: a.id, Search: q.Request}}, now))
	return true
}

func (c *central) Deliver(from string, payload []byte, now clock.Time) {
	switch m := c.open(from, payload, now); {
	case m.Offer != nil:
		if m.YourEpoch == epoch {
			c.store(from, must(table.Decode(m.Offer.Batch.Parts[0], clock.FromMicroseconds(m.YourReading))))
		}
		// A reading now and then keeps the site's ages tight.
		if !c.perHost || m.YourEpoch != epoch || c.Random.IntN(50) == 0 {
			c.Send(from, c.stamp(from, &searchwire.Message{}, now))
		}
	case m.Request != nil:
		c.Send(from, c.stamp(from, &searchwire.Message{Answer: c.scan(m.Request, now)}, now))
	case m.Answer != nil:
		if a := c.absorb(from, m); a != nil {
			c.finish(a)
		}
	}
}

func (c *central) store(site string, rows []table.Row) {
	if delete(c.blocks, site); c.reports[site] == nil {
		c.sites = append(c.sites, site)
	}
	for _, row := range rows {
		if place, known := c.places[row.ID]; known {
			c.reports[site][place] = row
		} else {
			c.places[row.ID] = len(c.reports[site])
			c.reports[site] = append(c.reports[site], row)
		}
	}
}

func (c *central) scan(request *searchwire.Request, now clock.Time) *searchwire.Answer {
	q := must(query.Compile(request.Search))
	var found []table.Row
	oldest := handover.Cover{Cut: now}
	if len(c.sites) < c.Fleet.SiteCount() {
		oldest.Cut = clock.Never
	}
	for i, start := 0, c.Random.Int(); i < len(c.sites) && !enough(q, found); i++ {
		rows := c.reports[c.sites[(start%len(c.sites)+i)%len(c.sites)]]
		if oldest.Cut = min(oldest.Cut, rows[0].Born); now.Sub(rows[0].Born) < handover.Covered {
			if c.blocks[rows[0].Site] == nil {
				c.blocks[rows[0].Site] = toBlocks(rows, now)
			}
			found = c.filter(found, q, c.blocks[rows[0].Site])
		}
	}
	return &searchwire.Answer{
		Id: request.Id, Rows: table.Encode(best(q, found), now), Coverage: handover.EncodeCovers([]handover.Cover{oldest}, now),
	}
}

func dated(reports []gossip.Report, site string, born clock.Time) []table.Row {
	rows := make([]table.Row, len(reports))
	for i, report := range reports {
		rows[i] = report.Row
		rows[i].Site, rows[i].Born = site, born
	}
	return rows
}
