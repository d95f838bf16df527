package replica

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/wire"
)

// Followed is a Topical machine whose news can be pushed.
type Followed interface {
	// Follow is like Query. With news it also returns the query that continues after the answer,
	// unless nothing can.
	Follow(query []byte) (answer, next []byte, news bool)
}

// pushes holds the subscriptions to the machine's news.
type pushes struct {
	byTopic map[string][]*subscription
	byID    map[uint64]*subscription
	// due may have news, or are owed an answer.
	due deque.Deque[*subscription]
	// backedUp are due again at retryAt.
	backedUp []*subscription
	retryAt  time.Duration
}

type subscription struct {
	// Its progress is how many bytes it has been sent.
	caller
	topic  string
	query  []byte
	credit uint64
	until  time.Duration

	due, owed, ended bool
}

func (r *Replica) onSubscribe(c caller, request *wire.Request) {
	p := &r.pushes
	u := p.byID[c.id]
	topical, _ := r.machine.(Topical)
	_, followed := r.machine.(Followed)
	switch {
	case u != nil && (u.site != c.site || u.origin != c.origin):
		return
	case request.Query == nil:
		if u != nil {
			p.end(u)
		}
		return
	case u != nil:
	case !followed || r.leaving():
		r.reply(c, wire.Reply_UNAVAILABLE, nil)
		return
	case len(p.byID) >= maxWaitingQueries:
		r.reply(c, wire.Reply_BUSY, nil)
		return
	default:
		if p.byID == nil {
			p.byID, p.byTopic = map[uint64]*subscription{}, map[string][]*subscription{}
		}
		u = &subscription{caller: c, topic: topical.Topic(request.Query), query: bytes.Clone(request.Query)}
		p.byID[c.id], p.byTopic[u.topic] = u, append(p.byTopic[u.topic], u)
	}
	u.membersIndex, u.credit, u.until, u.owed = c.membersIndex, request.Credit, r.now+stream.KeptFor, true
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
	delete(p.byID, u.id)
	if p.byTopic[u.topic] = slices.DeleteFunc(p.byTopic[u.topic], func(other *subscription) bool { return other == u }); len(p.byTopic[u.topic]) == 0 {
		delete(p.byTopic, u.topic)
	}
}

// push sends a cycle's worth of news, a page for each subscription in turn, ahead of every read.
func (r *Replica) push(changed []string) {
	p := &r.pushes
	for _, topic := range changed {
		for _, u := range p.byTopic[topic] {
			p.check(u)
		}
	}
	if r.now >= p.retryAt {
		for _, u := range p.backedUp {
			p.due.PushBack(u)
		}
		p.backedUp = nil
		p.retryAt = r.now + backlogPeriod
	}
	for pushed := 0; p.due.Len() > 0 && pushed < answerBytesPerCycle; {
		u := p.due.PopFront()
		if u.due = false; u.ended {
			continue
		}
		if !u.owed && r.leavesValues() {
			p.end(u)
			r.reply(u.caller, wire.Reply_BUSY, nil)
			continue
		}
		if r.Network.Backlog(u.site, u.path) > maxBacklogBytes {
			u.due = true
			p.backedUp = append(p.backedUp, u)
			continue
		}
		var answer []byte
		next, news := u.query, false
		if u.progress < u.credit {
			answer, next, news = r.machine.(Followed).Follow(u.query)
		}
		if !news {
			if u.owed {
				r.settle(u)
			}
			u.owed = false
			continue
		}
		reply := r.newReply(u.caller, wire.Reply_OK, answer)
		reply.Next = next
		r.Network.Reply(u.site, u.path, reply)
		r.recycle(answer)
		pushed += len(answer)
		u.query, u.progress, u.owed = next, u.progress+uint64(len(answer)), false
		if next == nil {
			p.end(u)
		} else {
			p.check(u)
		}
	}
}

// settle answers a subscriber for which there is no news.
func (r *Replica) settle(u *subscription) {
	reply := r.newReply(u.caller, wire.Reply_OK, nil)
	if u.origin == "" && r.sameRegion(u.site, r.Site) {
		reply.Survivors = r.survivors
	}
	r.Network.Reply(u.site, u.path, reply)
}

// answerSubscribers has those of this region answered, as if they had renewed.
func (r *Replica) answerSubscribers() {
	p := &r.pushes
	for _, id := range slices.Sorted(maps.Keys(p.byID)) {
		if u := p.byID[id]; r.sameRegion(u.site, r.Site) {
			u.owed = true
			p.check(u)
		}
	}
}

// endSubscriptions sends the subscribers elsewhere, or only forgets those that have stopped renewing.
func (r *Replica) endSubscriptions(all bool) {
	p := &r.pushes
	var over []uint64
	for id, u := range p.byID {
		if all || r.now > u.until {
			over = append(over, id)
		}
	}
	slices.Sort(over)
	for _, id := range over {
		u := p.byID[id]
		if p.end(u); all {
			r.reply(u.caller, wire.Reply_UNAVAILABLE, nil)
		}
	}
}

// Serves reports whether sessions of other sites wait here for their grants.
func (r *Replica) Serves() bool {
	for _, u := range r.pushes.byID {
		if u.site != r.Site {
			return true
		}
	}
	return false
}
