package gossip

import (
	"slices"
	"time"

	"example.com/kestrel/internal/search/clock"
	"example.com/kestrel/internal/search/groups"
	"example.com/kestrel/internal/search/handover"
	"example.com/kestrel/internal/search/query"
	"example.com/kestrel/internal/search/searchwire"
	"example.com/kestrel/internal/search/table"
)

const (
	// callAttempts bounds the nodes that one call tries.
	callAttempts = 4
	// refusals is how many overloaded nodes end a call, so that retries cannot feed an overload.
	refusals = 2
	// widthMemory is how long an asker follows a member's advice to use more members.
	widthMemory = 10 * time.Second
)

// width is the number of members that a group's load called for.
type width struct {
	members int
	until   clock.Time
}

// call is a job's request for one group, or for some regions. If the node that it tries is slow
// it tries another as well, and takes the first answer.
type call struct {
	id      uint64
	job     *job
	group   *groups.Group
	regions []string

	tried   []string
	refused int
	hedgeAt clock.Time
	ended   bool

	// cuts has the best cut of each site that any member has shown for the group.
	cuts    []clock.Time
	settled bool
}

func (c *call) waiting() bool { return !c.ended }

func (c *call) end() { c.ended, c.hedgeAt = true, clock.Forever }

func (n *Node) open(c *call) {
	n.asker.lastID++
	c.id = n.asker.lastID
	n.asker.calls[c.id] = c
	c.job.calls = append(c.job.calls, c)
	if !n.attempt(c) {
		c.fail()
	}
}

func (c *call) fail() {
	c.end()
	c.job.miss(c.regions)
}

// attempt sends a call to one more node, if there is one to try.
func (n *Node) attempt(c *call) bool {
	c.hedgeAt = clock.Forever
	if len(c.tried) == callAttempts {
		return false
	}
	request := &searchwire.Request{Id: c.id, Search: c.job.query.Request, Regions: c.regions}
	var to string
	switch {
	case c.group != nil:
		members := n.layout.Members
		if advice := n.asker.widths[c.group.Index]; n.now < advice.until {
			members = max(members, advice.members)
		}
		to = n.choose(c.group.Candidates, members, c.tried)
		request.Group, request.Width = uint32(c.group.ID), uint32(members)
	case c.job.done != nil:
		to = n.choose(n.layout.Relays, len(n.layout.Relays), c.tried)
	default:
		to = n.counterpart(c.regions[0], c.tried)
	}
	if to == "" {
		return false
	}
	if c.group == nil {
		budget := max(c.job.deadline.Sub(n.now)-n.layout.RoundTrip(to)-hopMargin, minBudget)
		request.BudgetMs = uint32(budget.Milliseconds())
	}
	c.tried, c.ended = append(c.tried, to), false
	c.hedgeAt = n.ask(to, &searchwire.Message{Request: request})
	return true
}

// counterpart picks a node of another region. If all are silent it still tries the usual one, which
// may be back.
func (n *Node) counterpart(region string, tried []string) string {
	candidates := n.layout.Counterparts(region)
	for _, name := range n.responsive(candidates, len(tried)+1) {
		if !slices.Contains(tried, name) {
			return name
		}
	}
	if len(tried) == 0 && len(candidates) > 0 {
		return candidates[0]
	}
	return ""
}

func (n *Node) onAnswer(at arrival, answer *searchwire.Answer) {
	c := n.asker.calls[answer.Id]
	if c == nil || c.ended || at.base == clock.Never || !slices.Contains(c.tried, at.from) {
		return
	}
	j := c.job
	switch answer.Status {
	case searchwire.Answer_WORKING:
		c.hedgeAt = clock.Forever
	case searchwire.Answer_LONG:
		c.hedgeAt = clock.Forever
		// The announcement shares a connection with the answer, so only a slow link leaves time to use it.
		if deadline := j.started.Add(LongDeadline); j.deadline < deadline {
			if j.deadline = deadline; j.done == nil {
				n.signal(j.parent, j.parentID, searchwire.Answer_LONG)
			}
		}
	default:
		if answer.Status == searchwire.Answer_DONE && n.absorb(c, at.base, answer) {
			c.end()
		} else if c.refused++; c.refused == refusals || !n.attempt(c) {
			c.fail()
		}
		n.advance(j)
	}
}

// absorb adds an answer to its job, and reports whether it could be read.
func (n *Node) absorb(c *call, base clock.Time, answer *searchwire.Answer) bool {
	rows, err := table.Decode(answer.Rows, base)
	if err != nil {
		return false
	}
	j := c.job
	n.merge(j, rows)
	j.Truncated = j.Truncated || answer.Truncated
	j.Unknown &^= query.NameSet(answer.Known)
	j.Covers = append(j.Covers, handover.DecodeCovers(answer.Coverage, base)...)
	j.Pulls = append(j.Pulls, answer.Pulls...)
	if c.group == nil {
		return true
	}
	n.strain.hear(time.Duration(answer.LatenessMs)*time.Millisecond, n.now)
	index := c.group.Index
	if advice := &n.asker.widths[index]; int(answer.Width) >= advice.members || n.now >= advice.until {
		*advice = width{int(answer.Width), n.now.Add(widthMemory)}
	}
	// The places in another roster mean nothing here, so such an answer covers no site.
	if answer.Roster == n.layout.RosterHash && len(answer.Cuts) == len(c.cuts) {
		for position, age := range answer.Cuts {
			c.cuts[position] = max(c.cuts[position], decodeCut(age, base))
		}
		if c.settled = answer.Settled; c.settled {
			n.asker.sizes[index] = int(answer.Size)
		}
	}
	return true
}
