package gossip

import (
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/search/groups"
	"example.com/kestrel/internal/core/search/query"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/table"
	"example.com/kestrel/internal/wire/searchwire"
)

// A count is added up in the groups. A sum cannot be rid of duplicates afterwards, and a host can be in two places:
//
//   - In two groups, once it has crossed an edge. In any one batch its report lies in the ranges of exactly one, and
//     only that one counts it. Members say which batch of each site they counted, and if they differ, that site's
//     matches are fetched again as rows (tally.go).
//   - At two sites, once it has moved. The site that it came to marks it, and it travels as a row (newcomers.go).

// leastSummed is the size from which a group adds up. Fewer hosts cost little as rows, and new ones then take no second round.
const leastSummed = 128

// sortedBlock tells the rows of a block apart as a count needs them.
type sortedBlock struct {
	// home has the rows that lie in the group's ranges. The others only linger.
	home, newcomers table.Set
	oldest          clock.Time
}

func (b *batch) sort(group *groups.Group) {
	if b.sorted != nil {
		return
	}
	b.sorted = make([]sortedBlock, len(b.blocks))
	for i := range b.blocks {
		block := &b.blocks[i]
		b.sorted[i] = sortedBlock{home: group.Filter(block), oldest: clock.Forever}
		for place := range block.All.Places {
			b.sorted[i].oldest = min(b.sorted[i].oldest, block.Born(place))
		}
	}
	for _, row := range b.ownNewcomers().GetRows() {
		if i := int(row / table.BlockRows); i < len(b.sorted) {
			b.sorted[i].newcomers |= 1 << (row % table.BlockRows)
		}
	}
}

// name tells a batch from the others of its site that a member may hold. It is never zero, since no run is even.
func (b *batch) name() uint32 { return b.run<<8 | uint32(b.tag) }

// counter scans a group for a count.
type counter struct {
	scanner
	// Reports from sumFrom on are added up, and oldest is the oldest of those.
	sumFrom, oldest clock.Time
	lingerers       bool
}

// count is [Node.scan] for a query with sums. There is no tally if the rows have all the matches of the sites asked for.
func (n *Node) count(m *member, q *query.Query, request *searchwire.Request) (matches, *searchwire.Tally) {
	c := counter{sumFrom: clock.Forever, oldest: n.now}
	c.scanner = scanner{query: q, now: n.now, since: clock.Never, region: n.layout.Region, wanted: q.Wanted(), quota: q.Quota()}
	c.rows = n.spareRows
	// A place in the shard means the same site only to nodes that agree on its sites.
	agrees := request.Group.Roster == m.group.Shard.Roster
	c.lingerers = !agrees || len(request.Recount) > 0
	if !c.lingerers && m.hosts >= leastSummed {
		c.sumFrom = n.now.Add(-longestSummed(q))
	}
	tally := &searchwire.Tally{Batches: make([]uint32, len(m.batches)), Hosts: make([]uint32, len(m.batches))}
	everySite := !q.NamesSites()
	for position, b := range m.batches {
		if b == nil || !everySite && !q.MayMatchSite(b.site, c.region) {
			continue
		}
		if _, asked := slices.BinarySearch(request.Recount, uint32(position)); asked || len(request.Recount) == 0 || !agrees {
			b.sort(m.group)
			tally.Batches[position], tally.Hosts[position] = b.name(), c.add(b)
		}
	}
	if c.lingerers {
		return c.matches, nil
	}
	tally.AgeMs = n.now.AgeMs(c.oldest)
	return c.matches, tally
}

// longestSummed leaves a sum a query's time to live, since it expires whole.
func longestSummed(q *query.Query) time.Duration { return min(oldestSummed, q.MaxAge-Deadline) }

// add returns how many of a batch's matches it has added up, and takes the others as rows.
func (c *counter) add(b *batch) (hosts uint32) {
	for i, sorted := range b.sorted {
		block, rows := &b.blocks[i], sorted.home
		if c.lingerers {
			rows = block.All
		}
		c.scanned += rows.Len()
		rows = c.query.Filter(block, rows, c.region)
		for place := range (rows & sorted.newcomers).Places {
			if c.timely(block.Born(place)) {
				c.newcomers = append(c.newcomers, newcomer{block.Row(place), b.came(i*table.BlockRows + place)})
			}
		}
		rows &^= sorted.newcomers
		if rows != 0 && sorted.oldest >= c.sumFrom && len(c.query.Apart) == 0 {
			hosts += uint32(rows.Len())
			c.oldest = min(c.oldest, sorted.oldest)
			continue
		}
		for place := range rows.Places {
			if born := block.Born(place); born >= c.sumFrom && !c.isApart(block, place) {
				hosts++
				c.oldest = min(c.oldest, born)
			} else {
				c.take(block, place)
			}
		}
	}
	return hosts
}

func (c *counter) isApart(block *table.Block, place int) bool {
	_, apart := slices.BinarySearch(c.query.Apart, block.Row(place).ID)
	return apart
}

// oldestSum is when the oldest report was made that some rows have added up, or Forever.
func oldestSum(rows []table.Row) clock.Time {
	oldest := clock.Forever
	for i := range rows {
		if handover.IsTotal(&rows[i]) {
			oldest = min(oldest, rows[i].Born)
		}
	}
	return oldest
}

// settleCount turns a job's tallies into rows. Only the caller's node has seen every sum, so only it can judge
// the newcomers. It reports false if it has started the job again.
func (n *Node) settleCount(j *job) bool {
	for _, t := range j.tallies {
		if row, counted := t.total(); counted {
			n.merge(j, []table.Row{row})
		}
	}
	j.tallies = nil
	if j.done == nil || len(j.newcomers) == 0 {
		return true
	}
	unsure := n.admitNewcomers(j)
	// An answer that has waited for a region in vain is flagged anyway, and would wait as long again.
	if len(unsure) == 0 || slices.ContainsFunc(j.Covers, func(c handover.Cover) bool { return c.Gap == kestrelv1.Coverage_UNREACHABLE }) {
		return true
	}
	n.countAgain(j, unsure)
	return false
}
