package gossip

import (
	"cmp"
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/search/groups"
	"example.com/kestrel/internal/core/search/query"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/wire/searchwire"
)

// Census counts the hosts of the places that a query asked, whether or not they match.
type Census struct {
	// Expected includes the hosts that are Silent at a site that was heard, and those that were Unreachable with their sites.
	Expected, Silent, Unreachable uint32
	// UnreachableSites includes those of which the node has never learnt how many hosts they have.
	UnreachableSites uint32
}

func (c *Census) add(other Census) {
	c.Expected += other.Expected
	c.Silent += other.Silent
	c.Unreachable += other.Unreachable
	c.UnreachableSites += other.UnreachableSites
}

// Encode returns the census as the API gives it.
func (c *Census) Encode() *kestrelv1.HostCensus {
	return &kestrelv1.HostCensus{Expected: c.Expected, Silent: c.Silent, Unreachable: c.Unreachable, UnreachableSites: c.UnreachableSites}
}

func decodeCensus(c *kestrelv1.HostCensus) Census {
	return Census{c.GetExpected(), c.GetSilent(), c.GetUnreachable(), c.GetUnreachableSites()}
}

// unreachable is the census of a site that was not heard.
func (n *Node) unreachable(site string) Census {
	return Census{Expected: n.sizes[site], Unreachable: n.sizes[site], UnreachableSites: 1}
}

// census counts a member's whole shard, since every part of a batch has the counts of its site.
func (n *Node) census(m *member, q *query.Query) (all Census) {
	everySite := !q.NamesSites()
	for position, b := range m.batches {
		site := m.group.Shard.Sites[position]
		switch {
		case !everySite && !q.MayMatchSite(site, n.layout.Region):
		case b == nil || n.now.Sub(b.made) > handover.Covered:
			all.add(n.unreachable(site))
		default:
			all.add(Census{Expected: b.expected, Silent: b.silent.Hosts})
		}
	}
	return all
}

// censusOf counts what a call has covered or missed.
func (n *Node) censusOf(c *call) (all Census) {
	if c.answered || !c.ended {
		return c.census
	}
	for _, name := range c.regions {
		region, _ := n.layout.Fleet.Region(name)
		sites := region.SiteNames()
		if c.group != nil && !c.whole {
			sites = c.group.Shard.Sites
		}
		for _, site := range sites {
			if c.job.query.MayMatchSite(site, name) {
				all.add(n.unreachable(site))
			}
		}
	}
	return all
}

// takeCensus adds up a job's calls. Of a shard's groups, the one that heard least counts.
func (n *Node) takeCensus(j *job) {
	worst := map[*groups.Shard]Census{}
	for _, c := range j.calls {
		found := n.censusOf(c)
		if c.group == nil {
			j.Census.add(found)
			continue
		}
		held := worst[c.group.Shard]
		if cmp.Or(cmp.Compare(found.UnreachableSites, held.UnreachableSites), cmp.Compare(found.Silent, held.Silent), cmp.Compare(found.Expected, held.Expected)) > 0 {
			worst[c.group.Shard] = found
		}
	}
	for _, found := range worst {
		j.Census.add(found)
	}
}

// askSizes lets a relay tell how many hosts a region had, if it goes dark.
func (n *Node) askSizes() {
	for _, region := range n.layout.Fleet.Regions {
		if region.Name == n.layout.Region {
			continue
		}
		for _, shard := range n.layout.Shards(region.Name) {
			group := shard.Groups[0]
			if to := n.favourite(n.team(group.Usual(), group.Size, nil)); to != "" {
				n.ask(to, &searchwire.Message{Sizes: &searchwire.Sizes{Group: groupName(group)}})
			}
		}
	}
}

func (n *Node) onSizes(from string, sizes *searchwire.Sizes, isReply bool) {
	region := n.layout.Region
	if isReply {
		region = n.layout.Fleet.RegionOf(from)
	}
	shards := n.layout.Shards(region)
	var sites []string
	if i := slices.IndexFunc(shards, func(s *groups.Shard) bool { return s.Roster == sizes.Group.GetRoster() }); i >= 0 {
		sites = shards[i].Sites
	}
	if isReply {
		for i, hosts := range sizes.Hosts[:min(len(sites), len(sizes.Hosts))] {
			if hosts > 0 {
				n.sizes[sites[i]] = hosts - 1
			}
		}
		return
	}
	reply := &searchwire.Sizes{Group: sizes.Group, Hosts: make([]uint32, len(sites))}
	for i, site := range sites {
		if hosts, known := n.sizes[site]; known {
			reply.Hosts[i] = hosts + 1
		}
	}
	n.reply(from, &searchwire.Message{Sizes: reply})
}
