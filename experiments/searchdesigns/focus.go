package main

import (
	"encoding/binary"
	"slices"
	"time"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/core/search/groups"
	"example.com/kestrel/internal/core/search/query"
	"example.com/kestrel/internal/lab/searchsim"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/table"
	"example.com/kestrel/internal/wire/searchwire"
)

// A member passes a query to three others in each of three rounds. With fewer, most queries miss
// one of 200 members.
const (
	roundInterval = 100 * time.Millisecond
	fanout        = 3
	rounds        = 3
	// rumourMark starts a message of gossiped queries. No protobuf message starts with it.
	rumourMark = 0
)

// membership lists, by region and group, the sites that have a host in the range. All nodes share
// it, so FOCUS gets its router and its membership protocol for nothing.
type membership map[string][][]string

// focus leaves reports at their sites. A query is gossiped through the groups that can match, and
// every member sends the asker its own matches.
type focus struct {
	peer
	layout  *groups.Layout
	members membership
	rows    []table.Block

	nextRound clock.Time
	rumours   [][]rumour
	// seen has the queries of the last few seconds, with and without their group.
	seen, seenBefore map[uint64]bool
	forgetAt         clock.Time
}

// rumour is a query's ID and group, and its message.
type rumour struct {
	key     uint64
	message []byte
	sent    int
}

func startFocus() func(searchsim.Boot) searchsim.Node {
	members := membership{}
	return func(boot searchsim.Boot) searchsim.Node {
		layout := groups.NewLayout(boot.Fleet, boot.Self)
		if members[layout.Region] == nil {
			members[layout.Region] = make([][]string, len(layout.Own.Groups))
		}
		return &focus{
			peer: newPeer(boot), layout: layout, members: members, rumours: make([][]rumour, len(layout.Own.Groups)),
			nextRound: boot.Now.Add(time.Duration(boot.Random.Int64N(int64(roundInterval)))), seen: map[uint64]bool{},
		}
	}
}

func (f *focus) Report(reports []gossip.Report, given clock.Epoch, born, now clock.Time) error {
	if given != epoch {
		return gossip.ErrStaleClock
	}
	holds := make([]bool, len(f.layout.Own.Groups))
	rows := dated(reports, f.Self, born)
	for i := range rows {
		for _, group := range f.layout.Own.Groups {
			holds[group.Index] = holds[group.Index] || group.Holds(&rows[i])
		}
	}
	f.rows = toBlocks(rows, now)
	for group, members := range f.members[f.layout.Region] {
		if members = slices.DeleteFunc(members, func(site string) bool { return site == f.Self }); holds[group] {
			members = append(members, f.Self)
		}
		f.members[f.layout.Region][group] = members
	}
	return nil
}

func (f *focus) Search(_ string, q *query.Query, now clock.Time, done func(gossip.Result)) bool {
	a := f.ask(q, now, done)
	a.unasked = f.layout.Scope(q)
	if own := slices.Index(a.unasked, f.layout.Region); own >= 0 && q.Order() == "" && q.Request.Limit > 0 && q.Limit <= 100 {
		a.unasked = slices.Delete(a.unasked, own, own+1)
		f.spread(a, []string{f.layout.Region}, now)
	}
	f.advance(a, now)
	return true
}

func (f *focus) advance(a *asked, now clock.Time) {
	if len(a.waiting) == 0 && !enough(a.query, a.Rows) {
		f.spread(a, a.unasked, now)
		a.unasked = nil
	}
	if len(a.waiting) == 0 || enough(a.query, a.Rows) {
		f.finish(a)
	}
}

func (f *focus) spread(a *asked, regions []string, now clock.Time) {
	// The field for regions carries the asker's name.
	request := &searchwire.Request{Id: a.id, Search: a.query.Request, Regions: []string{f.Self}}
	message := f.stamp("", &searchwire.Message{Request: request}, now)
	for _, region := range regions {
		for _, group := range slices.DeleteFunc(slices.Clone(f.layout.Own.Groups), func(g *groups.Group) bool { return !g.MayMatch(a.query) }) {
			members := f.members[region][group.Index]
			for _, member := range members {
				if a.query.MayMatchSite(member, region) {
					a.waiting[member] = true
				}
			}
			if len(members) > 0 {
				f.Send(members[f.Random.IntN(len(members))], encodeRumours([]rumour{{key: a.id<<8 | uint64(group.Index), message: message}}))
			}
		}
	}
}

func encodeRumours(rumours []rumour) []byte {
	payload := []byte{rumourMark}
	for _, r := range rumours {
		payload = append(binary.AppendUvarint(binary.AppendUvarint(payload, r.key), uint64(len(r.message))), r.message...)
	}
	return payload
}

func (f *focus) Deliver(from string, payload []byte, now clock.Time) {
	if payload[0] != rumourMark {
		if a := f.absorb(from, f.open(from, payload, now)); a != nil {
			f.advance(a, now)
		}
		return
	}
	for payload = payload[1:]; len(payload) > 0; {
		key, keySize := binary.Uvarint(payload)
		length, lengthSize := binary.Uvarint(payload[keySize:])
		message := payload[keySize+lengthSize:][:length]
		payload = payload[keySize+lengthSize+len(message):]
		if f.isNew(key) {
			f.rumours[uint8(key)] = append(f.rumours[uint8(key)], rumour{key: key, message: message})
			if f.isNew(key | 0xff) {
				f.answer(f.open(from, message, now).Request, now)
			}
		}
	}
}

func (f *focus) isNew(key uint64) bool {
	if f.seen[key] || f.seenBefore[key] {
		return false
	}
	f.seen[key] = true
	return true
}

func (f *focus) answer(request *searchwire.Request, now clock.Time) {
	q, asker := must(query.Compile(request.Search)), request.Regions[0]
	if q.MayMatchSite(f.Self, f.layout.Region) {
		answer := &searchwire.Answer{Id: request.Id, Rows: table.Encode(best(q, f.filter(nil, q, f.rows)), now)}
		f.Send(asker, f.stamp(asker, &searchwire.Message{Answer: answer}, now))
	}
}

func (f *focus) Due() clock.Time { return min(f.peer.Due(), f.nextRound) }

func (f *focus) Tick(now clock.Time) {
	if f.peer.Tick(now); now < f.nextRound {
		return
	}
	if f.nextRound = now.Add(roundInterval); now >= f.forgetAt {
		f.seenBefore, f.seen, f.forgetAt = f.seen, map[uint64]bool{}, now.Add(2*time.Second)
	}
	for group, rumours := range f.rumours {
		if members := f.members[f.layout.Region][group]; len(rumours) > 0 && len(members) > 0 {
			payload := encodeRumours(rumours)
			for range fanout {
				f.Send(members[f.Random.IntN(len(members))], payload)
			}
		}
		for i := range rumours {
			rumours[i].sent++
		}
		f.rumours[group] = slices.DeleteFunc(rumours, func(r rumour) bool { return r.sent == rounds })
	}
}
