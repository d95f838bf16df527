package gossip

import (
	"fmt"
	"slices"

	"example.com/kestrel/internal/core/search/groups"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/table"
	"example.com/kestrel/internal/wire/searchwire"
)

// shardTally adds up what the groups of one shard have counted.
//
// A host goes from 49% to 51% in a site's batch 8. The lower group counts it in batch 7, and the upper one in batch 8.
// If they hold those two it would count twice, and with the opposite two not at all. So that site is contested.
type shardTally struct {
	shard *groups.Shard
	// answered has the groups that have, and sites an entry for each site of the shard.
	answered []*groups.Group
	sites    []siteTally
	oldest   clock.Time
	// closed says that no more tallies will come, and the contested sites have been asked for again.
	closed bool
}

type siteTally struct {
	batch, hosts uint32
	contested    bool
}

// takeCount takes the tally and the newcomers of an answer, and returns its other rows.
func (c *call) takeCount(rows []table.Row, answer *searchwire.Answer, base clock.Time) []table.Row {
	if c.group != nil && c.recount == nil {
		c.job.takeTally(c.group, answer.Tally, base)
	}
	count := min(len(rows), len(answer.NewcomerAgesMs))
	for i, row := range rows[:count] {
		if c.asksFor(row.Site) {
			c.job.newcomers = append(c.job.newcomers, newcomer{row, base.Back(answer.NewcomerAgesMs[i])})
		}
	}
	return slices.DeleteFunc(rows[count:], func(row table.Row) bool { return !c.asksFor(row.Site) })
}

// asksFor is false of a site that another call may have added up. A member that cuts the shards elsewhere sends
// rows of those too, and its answer is flagged for that.
func (c *call) asksFor(site string) bool {
	if c.group == nil {
		return true
	}
	position, inShard := c.group.Shard.Position(site)
	_, contested := slices.BinarySearch(c.recount, uint32(position))
	return inShard && (c.recount == nil || contested)
}

func (j *job) takeTally(group *groups.Group, tally *searchwire.Tally, base clock.Time) {
	i := slices.IndexFunc(j.tallies, func(t *shardTally) bool { return t.shard == group.Shard })
	if i < 0 {
		i = len(j.tallies)
		j.tallies = append(j.tallies, &shardTally{shard: group.Shard, sites: make([]siteTally, len(group.Shard.Sites)), oldest: clock.Forever})
	}
	j.tallies[i].add(group, tally, base)
}

func (t *shardTally) add(group *groups.Group, tally *searchwire.Tally, base clock.Time) {
	again := slices.Contains(t.answered, group)
	if !again {
		t.answered = append(t.answered, group)
	}
	// Rows that come with no tally may be of any batch.
	if len(tally.GetBatches()) != len(t.sites) || len(tally.GetHosts()) != len(t.sites) {
		for i := range t.sites {
			t.sites[i].contested = true
		}
		return
	}
	for i, batch := range tally.Batches {
		if batch == 0 {
			continue
		}
		site := &t.sites[i]
		site.contested = site.contested || site.batch != 0 && (site.batch != batch || again)
		site.batch = batch
		site.hosts += tally.Hosts[i]
		if tally.Hosts[i] > 0 {
			t.oldest = min(t.oldest, base.Back(tally.AgeMs))
		}
	}
}

// recount asks for the rows of the contested sites of each shard whose groups have all had their say.
func (n *Node) recount(j *job) {
	for _, t := range j.tallies {
		if t.closed || slices.ContainsFunc(j.calls, func(c *call) bool { return c.waiting() && c.group != nil && c.group.Shard == t.shard }) {
			continue
		}
		t.closed = true
		var contested []uint32
		for i, site := range t.sites {
			if site.contested {
				contested = append(contested, uint32(i))
			}
		}
		if len(contested) == 0 {
			continue
		}
		n.Counters.Recounts++
		// A member that was slow to answer is the likeliest to hold other batches.
		if j.deadline.Sub(n.now) < n.layout.RoundTrip(t.shard.Sites[0])+patience {
			n.prolong(j)
		}
		for _, group := range t.answered {
			n.open(&call{job: j, group: group, regions: []string{t.shard.Region}, recount: contested})
		}
	}
}

// total is the row for the sites that are not contested, unless they have added up no host.
func (t *shardTally) total() (_ table.Row, counted bool) {
	total := handover.Total{Born: t.oldest}
	for _, site := range t.sites {
		if !site.contested {
			total.Hosts += int(site.hosts)
		}
	}
	// No host's ID has a line break.
	return total.Row(new(table.Builder), fmt.Sprintf("%s\n%d", t.shard.Region, t.shard.Index)), total.Hosts > 0
}
