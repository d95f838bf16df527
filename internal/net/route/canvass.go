package route

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/core/rendezvous"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/hostwire"
)

// Two questions can only be answered by asking every cell: which lists have a host, and which cell serves a home that the
// maps have lost. If 3,000 sites put one to 600 cells, that would be 1.8 million connections. So a node hands its question
// to a canvasser, one of a few nodes of its region, which asks the cells once for all who are asking.
//
// Only speed depends on it. A host that is not found keeps its flag, and whoever misses a host or a home asks again.

const (
	// Up to fewCells cost a node about as little as a canvasser would.
	fewCells = 8
	// A region's questions go to so many canvassers in turn, so that one with a bad link leaves none unanswered for long.
	canvassers = 3
	// canvasserPatience is how long one may take to answer before the next site is tried.
	canvasserPatience = time.Second
	// canvassLasts is how long a node listens for what is found.
	canvassLasts = time.Minute
)

// questions is those that a node has put to canvassers.
type questions struct {
	mu   sync.Mutex
	last uint64
	open map[uint64]*question
}

// question gathers the answers to one. Each cell gives one at most.
type question struct {
	answers []*wire.Canvass
	news    sleep.Signal
}

func (q *questions) begin() (uint64, *question) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.open == nil {
		// An answer to the node's last run must not pass for one to this.
		q.open, q.last = map[uint64]*question{}, uint64(time.Now().UnixNano())
	}
	q.last++
	q.open[q.last] = &question{news: sleep.NewSignal()}
	return q.last, q.open[q.last]
}

func (q *questions) end(number uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.open, number)
}

func (q *questions) hear(answer *wire.Canvass) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if asked := q.open[answer.Number]; asked != nil {
		asked.answers = append(asked.answers, answer)
		asked.news.Notify()
	}
}

func (q *questions) take(asked *question) (answers []*wire.Canvass) {
	q.mu.Lock()
	defer q.mu.Unlock()
	answers, asked.answers = asked.answers, nil
	return answers
}

// FindHosts looks for some hosts on the lists of all other sites. It calls found with each cell's, and returns when it expects no more.
func (c *Caller) FindHosts(ctx context.Context, hosts []uint64, found func([]*hostwire.HostList)) {
	c.canvass(ctx, &wire.Canvass{Hosts: hosts}, int(c.findings.Add(1)%canvassers), func(answer *wire.Canvass) {
		if len(answer.Lists) > 0 {
			found(answer.Lists)
		}
	})
}

// canvass puts a question to the canvasser with some turn, or to the next that answers, and passes on answers until the last.
func (c *Caller) canvass(ctx context.Context, message *wire.Canvass, turn int, hear func(*wire.Canvass)) {
	ctx, cancel := context.WithTimeout(ctx, canvassLasts)
	defer cancel()
	number, asked := c.questions.begin()
	defer c.questions.end(number)
	message.Number = number
	untried, next := c.canvassersFrom(turn), time.After(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-next:
			if len(untried) == 0 {
				return
			}
			c.sendCanvass(untried[0], message)
			untried, next = untried[1:], time.After(canvasserPatience)
		case <-asked.news:
			next = nil
			for _, answer := range c.questions.take(asked) {
				if hear(answer); answer.Last {
					return
				}
			}
		}
	}
}

// canvassersFrom lists the region's sites in an order that all of them share. The first few are its canvassers, and the rest stand in.
func (c *Caller) canvassersFrom(turn int) []string {
	fleet := c.config.Topology()
	region, known := fleet.Region(fleet.RegionOf(c.config.Site))
	shares := c.config.SharesCanvasses != nil && c.config.SharesCanvasses()
	if !known || !shares || len(c.config.Table.Cells()) <= fewCells {
		return []string{c.config.Site}
	}
	sites := rendezvous.Ranked("canvasser", region.StartedNames())
	few := min(canvassers, len(sites))
	return slices.Concat(sites[turn%few:few], sites[:turn%few], sites[few:])
}

func (c *Caller) sendCanvass(to string, message *wire.Canvass) {
	c.config.Network.Send(to, transport.LaneRequest, transport.KindCanvass, wire.Encode(message))
}

func (c *Caller) onCanvass(from string, payload []byte) {
	message := &wire.Canvass{}
	switch {
	case message.UnmarshalVT(payload) != nil:
	case message.Answer:
		c.questions.hear(message)
	case len(message.Hosts) > 0:
		c.takeHosts(from, message)
	default:
		c.takeHomes(from, message)
	}
}
