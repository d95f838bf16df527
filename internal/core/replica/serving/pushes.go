package serving

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/wire"
)

// No page is made while so many bytes wait for its site. Until it is made, another replica can take its subscriber at no cost.
const maxQueuedPageBytes = 256 << 10

// pushes holds the subscriptions to the machine's news.
type pushes struct {
	byTopic map[string][]*subscription
	byID    map[uint64]*subscription
	// due may have news, or are owed an answer.
	due deque.Deque[*subscription]
	// backedUp are due again at retryAt.
	backedUp []*subscription
	retryAt  time.Duration
	// queuedFor has the sites whose pages may not all have left.
	queuedFor map[string]bool
	// receivers says when each site last had news, if that was lately.
	receivers map[string]time.Duration
}

type subscription struct {
	// Its progress is how many bytes it has been sent.
	Caller
	topic  string
	query  []byte
	credit uint64
	until  time.Duration

	due, owed, ended bool
}

// Subscribe begins or renews a subscription, or ends it if the request has no query.
func (s *Server) Subscribe(c Caller, request *wire.Request) {
	p := &s.pushes
	u := p.byID[c.ID]
	topical, _ := s.machine.(Topical)
	_, followed := s.machine.(Followed)
	switch {
	case u != nil && (u.Site != c.Site || u.Origin != c.Origin):
		return
	case request.Query == nil:
		if u != nil {
			p.end(u)
		}
		return
	case u != nil:
	case !followed || s.replica.Leaving():
		s.replica.Reply(c, wire.Reply_UNAVAILABLE, nil)
		return
	case len(p.byID) >= maxWaitingQueries:
		s.replica.Reply(c, wire.Reply_BUSY, nil)
		return
	default:
		if p.byID == nil {
			p.byID, p.byTopic = map[uint64]*subscription{}, map[string][]*subscription{}
			p.queuedFor, p.receivers = map[string]bool{}, map[string]time.Duration{}
		}
		u = &subscription{Caller: c, topic: topical.Topic(request.Query), query: bytes.Clone(request.Query)}
		p.byID[c.ID], p.byTopic[u.topic] = u, append(p.byTopic[u.topic], u)
	}
	u.MembersIndex, u.credit, u.until, u.owed = c.MembersIndex, request.Credit, s.now+stream.KeptFor, true
	p.check(u)
}

func (p *pushes) check(u *subscription) {
	if !u.due {
		u.due = true
		p.due.PushBack(u)
	}
}

func (p *pushes) end(u *subscription) {
	u.ended = true
	delete(p.byID, u.ID)
	if p.byTopic[u.topic] = slices.DeleteFunc(p.byTopic[u.topic], func(other *subscription) bool { return other == u }); len(p.byTopic[u.topic]) == 0 {
		delete(p.byTopic, u.topic)
	}
}

// push sends a cycle's worth of news, a page for each subscription in turn, ahead of every read.
func (s *Server) push(changed []string) {
	p := &s.pushes
	for _, topic := range changed {
		for _, u := range p.byTopic[topic] {
			p.receivers[u.Site] = s.now
			p.check(u)
		}
	}
	if s.now >= p.retryAt {
		for _, u := range p.backedUp {
			p.due.PushBack(u)
		}
		p.backedUp = nil
		p.retryAt = s.now + backedUpPeriod
	}
	for pushed := 0; p.due.Len() > 0 && pushed < BytesPerCycle; {
		u := p.due.PopFront()
		if u.due = false; u.ended {
			continue
		}
		if s.replica.Backlog(u.Site) > maxQueuedPageBytes {
			u.due = true
			p.backedUp = append(p.backedUp, u)
			continue
		}
		var answer []byte
		next, news := u.query, false
		follow := func() { answer, next, news = s.machine.(Followed).Follow(u.query) }
		if u.Progress < u.credit && !s.contain(u.Caller, follow) {
			p.end(u)
			continue
		}
		if !news {
			if u.owed {
				s.replica.Settle(u.Caller)
			}
			u.owed = false
			continue
		}
		s.replica.Push(u.Caller, answer, next)
		s.recycle(answer)
		p.queuedFor[u.Site], p.receivers[u.Site] = true, s.now
		pushed += len(answer)
		u.query, u.Progress, u.owed = next, u.Progress+uint64(len(answer)), false
		if next == nil {
			p.end(u)
		} else {
			p.check(u)
		}
	}
}

// PagesDue reports whether some subscriber waits for a page to be made.
func (s *Server) PagesDue() bool { return s.pushes.due.Len()+len(s.pushes.backedUp) > 0 }

// Receivers is how many sites have lately had news, or are about to be sent some.
func (s *Server) Receivers() int { return len(s.pushes.receivers) }

// PagesQueued reports whether some that have been made may still wait in a connection.
func (s *Server) PagesQueued() bool {
	sites := s.pushes.queuedFor
	maps.DeleteFunc(sites, func(site string, _ bool) bool { return s.replica.Backlog(site) == 0 })
	return len(sites) > 0
}

// ShedSubscribers sends those of some sites that wait for a page to another replica. If the replica is behind, any may.
func (s *Server) ShedSubscribers(at func(site string) bool, behind bool) {
	p := &s.pushes
	for _, id := range slices.Sorted(maps.Keys(p.byID)) {
		if u := p.byID[id]; at(u.Site) && (u.due || behind) {
			p.end(u)
			s.replica.Reply(u.Caller, wire.Reply_BUSY, nil)
		}
	}
}

// AnswerSubscribers has those of some sites answered, as if they had renewed.
func (s *Server) AnswerSubscribers(at func(site string) bool) {
	p := &s.pushes
	for _, id := range slices.Sorted(maps.Keys(p.byID)) {
		if u := p.byID[id]; at(u.Site) {
			u.owed = true
			p.check(u)
		}
	}
}

// endSubscriptions sends the subscribers elsewhere, or only forgets those that have stopped renewing.
func (s *Server) endSubscriptions(all bool) {
	p := &s.pushes
	maps.DeleteFunc(p.receivers, func(_ string, at time.Duration) bool { return s.now-at > receivesFor })
	var over []uint64
	for id, u := range p.byID {
		if all || s.now > u.until {
			over = append(over, id)
		}
	}
	slices.Sort(over)
	for _, id := range over {
		u := p.byID[id]
		if p.end(u); all {
			s.replica.Reply(u.Caller, wire.Reply_UNAVAILABLE, nil)
		}
	}
}

// Close sends the subscribers elsewhere.
func (s *Server) Close() { s.endSubscriptions(true) }

// Subscribers yields them in no order.
func (s *Server) Subscribers(yield func(Caller) bool) {
	for _, u := range s.pushes.byID {
		if !yield(u.Caller) {
			return
		}
	}
}
