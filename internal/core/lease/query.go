package lease

import (
	"maps"
	"slices"
	"strings"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

const (
	// A page of records or events ends after about this many bytes.
	pageBytes = 1 << 20
	// Pages of grants are smaller. An heir writes nothing until its page is whole, and every process on
	// the way then works on one page while the next is on its link, in buffers that it can use again.
	grantPageBytes = 128 << 10
	// A query looks at no more than this many records or events, however few of them it returns.
	maxScanned = 4096
	// Looking at a record or a session takes about as long as applying this many bytes of writes.
	scannedEffort = 32
)

// page counts the bytes of an answer.
type page struct {
	answer *wire.Answer
	// limit is the query's bound, or zero.
	limit, bytes int
}

// fits reports whether one more item goes in. If none does, the answer says what it would take.
func (p *page) fits(bytes int) bool {
	if p.bytes >= pageBytes || p.limit > 0 && p.bytes+bytes > p.limit {
		if p.bytes == 0 {
			p.answer.NeedsBytes = uint32(bytes)
		}
		return false
	}
	p.bytes += bytes
	return true
}

// Query answers a wire.Query with a wire.Answer.
func (s *State) Query(encoded []byte) ([]byte, bool) {
	var query wire.Query
	// A query that does not decode has no kind.
	_ = query.UnmarshalVTUnsafe(encoded)
	answer, news := &wire.Answer{Code: wire.Code_INVALID, Detail: "unknown query"}, true
	switch kind := query.Kind.(type) {
	case *wire.Query_Get:
		answer = s.get(kind.Get, int(query.MaxBytes))
	case *wire.Query_List:
		answer = s.list(kind.List, int(query.MaxBytes))
	case *wire.Query_Stream:
		answer, news = s.stream(kind.Stream)
	case *wire.Query_Watch:
		answer, news = s.watch(kind.Watch, int(query.MaxBytes))
	case *wire.Query_Feed:
		answer, news = s.feed(kind.Feed, int(query.MaxBytes))
	case *wire.Query_Stats:
		answer = &wire.Answer{Stats: s.census(kind.Stats, s.stats())}
	case *wire.Query_Wanting:
		answer, news = s.wanting(kind.Wanting)
	case *wire.Query_Pool:
		answer = s.queryPool(kind.Pool)
	case *wire.Query_Hosts:
		answer = s.queryHosts(kind.Hosts)
	case *wire.Query_Aliases:
		answer = &wire.Answer{Aliases: s.queryAliases(kind.Aliases)}
	case *wire.Query_Export:
		answer = s.export(kind.Export)
	}
	return s.spare.encode(answer), news
}

// Topic names the session or home that a waiting query follows.
func (s *State) Topic(encoded []byte) string {
	var query wire.Query
	_ = query.UnmarshalVT(encoded)
	if watch := query.GetWatch(); watch != nil {
		name, _, _ := strings.Cut(watch.Prefix, "/")
		return homeTopic(name)
	}
	if query.GetFeed().OwnersOnly() {
		return ownersTopic
	}
	if _, waits := query.Kind.(*wire.Query_Wanting); waits {
		return WantingTopic
	}
	return sessionTopic(SessionID(query.GetStream().GetSession()))
}

// Changed returns the topics that have had news since the last call. Those of waiters that a deal has served come first.
func (s *State) Changed() []string {
	topics := s.served
	for _, topic := range topics {
		delete(s.changed, topic)
	}
	topics = append(topics, slices.Sorted(maps.Keys(s.changed))...)
	clear(s.changed)
	s.served = nil
	return topics
}

// ownersTopic has news whenever a record is deleted or changes owners.
const ownersTopic = "/owners"

// No home's name holds a slash, so the two kinds of topic never meet.
func homeTopic(name string) string     { return name }
func sessionTopic(id SessionID) string { return numberedKey("/", uint64(id)) }

func (s *State) wrongCell(name string) *wire.Answer {
	_, result := s.servedHome(name)
	return &wire.Answer{Code: wire.Code_WRONG_CELL, Home: result.GetHome()}
}

func (s *State) describe(r *record, withValue bool) *wire.Record {
	described := &wire.Record{
		Key: r.key, Version: r.version, Owner: r.listedOwner(), OwnerAddress: r.ownerAddress(), Fence: uint64(r.fence), Bundle: r.bundle, Pool: r.pool, Expiry: r.expiry.describe(),
		Aliases: r.aliases(), IsAlias: r.naming == pointing,
	}
	if withValue {
		described.Value = s.value(r)
	}
	for _, waiter := range r.queue {
		described.Queue = append(described.Queue, waiter.name)
	}
	return described
}

func (s *State) get(key string, maxBytes int) *wire.Answer {
	name, err := limits.Home(key)
	if err != nil {
		return &wire.Answer{Code: wire.Code_INVALID, Detail: err.Error()}
	}
	h, _ := s.servedHome(name)
	if h == nil {
		return s.wrongCell(name)
	}
	r := s.records.find(key)
	if r == nil {
		return &wire.Answer{Code: wire.Code_NOT_FOUND, Position: h.Revision}
	}
	s.noteAsked(r)
	answer := &wire.Answer{Position: h.Revision}
	if described, p := s.describe(r, true), (page{answer: answer, limit: maxBytes}); p.fits(described.SizeVT()) {
		answer.Records = append(answer.Records, described)
	}
	return answer
}

// stream returns a session's leases and notices after a position. The stream is not a log but a
// view of the state: a lease that has since ended is simply no longer in it.
func (s *State) stream(query *wire.StreamQuery) (*wire.Answer, bool) {
	c := s.sessions[SessionID(query.GetSession())]
	answer := &wire.Answer{Position: query.GetAfter()}
	// A reader that is still attaching names no attachment, and waits for whichever comes.
	attachment := query.GetAttachment()
	if attachment == 0 && c == nil {
		return answer, false
	} else if attachment == 0 {
		attachment, answer.Index = c.Attachment, c.Attachment
	}
	switch {
	case c == nil || c.Attachment != attachment:
		// A replica that lags has not seen the attachment begin. Its answer would be a guess.
		if s.index < query.GetAttachment() {
			return answer, false
		}
		return &wire.Answer{Code: wire.Code_NOT_FOUND}, true
	case query.After < c.Dropped:
		return &wire.Answer{Code: wire.Code_COMPACTED}, true
	case query.After >= c.Newest:
		return answer, false
	}
	answer.HoldsBack = c.unwritten > 0 && s.holdsBack()
	notices, size, skipped := c.noticesAfter(query.After), 0, 0
	// noticesBefore reports whether they all fit the page.
	noticesBefore := func(position uint64) bool {
		for ; len(notices) > 0 && notices[0].Position < position; notices = notices[1:] {
			if answer.More = size >= grantPageBytes; answer.More {
				return false
			}
			answer.Grants, answer.Position = append(answer.Grants, notices[0].Grant), notices[0].Position
			size += notices[0].SizeVT()
		}
		return true
	}
	var previous *record
	values := runReader{State: s, wants: func(earlier, r *record) bool {
		return r.owner.session == c && r.position >= earlier.position && !r.quiet
	}}
	c.records.AscendGreaterOrEqual(&record{position: query.After + 1}, func(r *record) bool {
		if r.quiet || r.withdrawn {
			if skipped++; skipped == maxScanned && r.position < c.Newest && noticesBefore(r.position) {
				answer.Position, answer.More = r.position, true
			}
			return r.position < c.Newest && !answer.More
		}
		if previous != nil && sameBundle(previous, r) {
			answer.Grants[len(answer.Grants)-1].BundleFollows = true
		}
		// What was asked for travels apart from a burst.
		apart := answer.HoldsBack && previous != nil && previous.owner.acquire != 0 && r.inherited && !sameBundle(previous, r)
		if answer.More = apart || size >= grantPageBytes || !noticesBefore(r.position); answer.More {
			return false
		}
		previous = r
		grant := values.streamedGrant(r, query.BriefRepeats, max(grantPageBytes-size, 0))
		answer.Grants, answer.Position = append(answer.Grants, grant), r.position
		size += grant.SizeVT()
		return true
	})
	if s.effort += skipped * scannedEffort; !answer.More && noticesBefore(c.Newest+1) {
		answer.Position = c.Newest
		c.check.pad(answer, query.After)
	}
	return answer, true
}

// streamedGrant can be brief about a repeat. A session takes a lease from one only if it is the
// answer to an acquire, and has had that answer if it has written since.
func (p *runReader) streamedGrant(r *record, brief bool, maxBytes int) *wire.Grant {
	if brief && r.repeated && (r.owner.acquire == 0 || r.sequence > 0) {
		return &wire.Grant{Key: r.key, Fence: uint64(r.fence), Bundle: r.bundle, Recalled: r.recalled, Repeated: true, Epoch: r.home.Epoch, Unheard: r.isUnheard()}
	}
	return r.grantWith(p.read(r, maxBytes))
}

func (s *State) stats() *wire.Stats {
	stats := &wire.Stats{
		Sessions: uint64(len(s.sessions)), Records: uint64(s.records.len()), Orphans: uint64(s.waiting()),
		Fence: s.saved.Fence, Failovers: s.saved.Failovers, FailoverRecords: s.saved.FailoverRecords,
	}
	for _, name := range slices.Sorted(maps.Keys(s.homes)) {
		stats.Homes = append(stats.Homes, s.homes[name].HomeState)
	}
	pools := map[string]*wire.Stats_Pool{}
	for name, p := range s.pools {
		pools[name] = &wire.Stats_Pool{Name: name, Records: uint64(p.records), Orphans: uint64(p.orphans.Len())}
	}
	for _, c := range s.attached {
		name := c.Controller.Pool
		if name == "" {
			continue
		}
		if pools[name] == nil {
			pools[name] = &wire.Stats_Pool{Name: name}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(pools)) {
		stats.Pools = append(stats.Pools, pools[name])
	}
	return stats
}
