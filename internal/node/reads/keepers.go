package reads

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/wire"
)

const (
	// Sites that may have some past changes are asked this often until they say yes or no. They have keeperPatience to answer.
	keeperPeriod   = 500 * time.Millisecond
	keeperPatience = 5 * time.Second
	// maxUnreadReplies is more than one round of a search can bring.
	maxUnreadReplies = 256
	// A restore or a recovery sets a home's revision further ahead than this, and so has ended the history before it.
	revisionLeap = 1 << 34
)

// keeper is a site that votes in a cell, or once did, and so may have its past changes.
type keeper struct {
	cell group.ID
	site string
}

// keepers is a node's dealings with those.
type keepers struct {
	// latest has, by home, the keeper that last had what was sought.
	latest sync.Map
	// open has a channel of replies for the ID of each request in progress.
	open sync.Map
}

// keeperReply has no answer if the site is busy.
type keeperReply struct {
	keeper
	answer *wire.Answer
}

func (k *keepers) receive(from string, payload []byte) {
	reply := &wire.HistoryReply{}
	if reply.UnmarshalVTUnsafe(payload) != nil {
		return
	}
	if replies, open := k.open.Load(reply.Id); open {
		select {
		case replies.(chan keeperReply) <- keeperReply{keeper{group.ID(reply.Cell), from}, reply.Answer}:
		default:
		}
	}
}

// inquire returns a way to send one query to any keepers, and their replies until ctx ends.
func (s *Server) inquire(ctx context.Context, query *wire.WatchQuery, maxBytes int) (ask func(keeper), replies chan keeperReply) {
	id := rand.Uint64()
	replies = make(chan keeperReply, maxUnreadReplies)
	s.keepers.open.Store(id, replies)
	context.AfterFunc(ctx, func() { s.keepers.open.Delete(id) })
	return func(k keeper) {
		request := &wire.HistoryRequest{Id: id, Cell: uint64(k.cell), Query: query, MaxBytes: uint32(maxBytes)}
		s.config.Network.Send(k.site, transport.LaneBulk, transport.KindHistory, wire.Encode(request))
	}, replies
}

// readKeeper returns a page of past changes, or nil.
func (s *Server) readKeeper(ctx context.Context, k keeper, query *wire.WatchQuery, maxBytes int) *wire.Answer {
	ctx, cancel := context.WithTimeout(ctx, keeperPatience)
	defer cancel()
	ask, replies := s.inquire(ctx, query, maxBytes)
	ask(k)
	select {
	case reply := <-replies:
		if reply.answer.GetCode() == wire.Code_OK {
			return reply.answer
		}
	case <-ctx.Done():
	}
	return nil
}

// keeperSearch is what the sites that may have one change have said.
type keeperSearch struct {
	server *Server
	ask    func(keeper)
	voters map[group.ID][]string
	// lacking have said no. awaited has, for the others, when they were first asked or last said that they are busy.
	lacking map[keeper]bool
	awaited map[keeper]time.Time
}

// findKeeper returns the first site to say that it has a query's next change. It starts with the voters of the cell that has said
// from where on it remembers. Those that lack the change name the home's earlier cell, or their own former voters.
func (s *Server) findKeeper(ctx context.Context, remembered found, query *wire.WatchQuery) (keeper, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ask, replies := s.inquire(ctx, query, 1)
	search := keeperSearch{s, ask, map[group.ID][]string{}, map[keeper]bool{}, map[keeper]time.Time{}}
	search.addCell(ctx, remembered.cell)
	for again := time.Tick(keeperPeriod); search.hopeful() || len(replies) > 0; {
		select {
		case <-ctx.Done():
			return keeper{}, unreachablePast(query)
		case <-again:
			for k := range search.awaited {
				ask(k)
			}
		case reply := <-replies:
			if reply.answer != nil && reply.answer.Code == wire.Code_OK {
				return reply.keeper, nil
			}
			search.note(ctx, reply)
		}
	}
	return keeper{}, search.verdict(query, remembered.Position-query.After >= revisionLeap)
}

func (s *keeperSearch) note(ctx context.Context, reply keeperReply) {
	if s.lacking[reply.keeper] {
		return
	}
	if reply.answer == nil {
		s.awaited[reply.keeper] = time.Now()
		return
	}
	s.lacking[reply.keeper] = true
	delete(s.awaited, reply.keeper)
	s.add(reply.cell, reply.answer.FormerVoters)
	s.addCell(ctx, group.ID(reply.answer.EarlierCell))
}

func (s *keeperSearch) addCell(ctx context.Context, cell group.ID) {
	table := s.server.config.Caller.Table()
	if _, added := s.voters[cell]; added || cell == 0 {
		return
	}
	if table.Retired(cell) {
		s.add(cell, s.server.sitesOfRetired(cell))
		return
	}
	if known, _ := table.Voters(cell); len(known) == 0 {
		_ = table.Resolver().ResolveCells(ctx) // A cell without voters counts as one that does not answer.
	}
	s.voters[cell], _ = table.Voters(cell)
	s.add(cell, s.voters[cell])
}

// sitesOfRetired lists those that may have had a replica of a cell at its end.
func (s *Server) sitesOfRetired(cell group.ID) []string {
	sites, _ := s.config.Caller.Table().Voters(cell)
	if s.config.Maps == nil {
		return sites
	}
	for _, retired := range s.config.Maps.Atlas().Root().GetRetired() {
		if group.ID(retired.Group) == cell {
			sites = slices.Concat(sites, retired.Sites)
		}
	}
	return sites
}

func (s *keeperSearch) add(cell group.ID, sites []string) {
	for _, site := range sites {
		k := keeper{cell, site}
		if _, inFleet := s.server.config.Topology().Site(site); inFleet && !s.lacking[k] && s.awaited[k].IsZero() {
			s.awaited[k] = time.Now()
			s.ask(k)
		}
	}
}

func (s *keeperSearch) hopeful() bool {
	for _, since := range s.awaited {
		if time.Since(since) < keeperPatience {
			return true
		}
	}
	return false
}

// verdict calls a reader too late only if every site that may have the change has said no, or the home's revision has
// leapt since. A reader that is told so drops its copy, so silence is never enough.
func (s *keeperSearch) verdict(query *wire.WatchQuery, leapt bool) error {
	late := failure.New(kestrelv1.Failure_COMPACTED, "%s: the changes after revision %d are no longer kept", query.Prefix, query.After)
	if leapt {
		return late
	}
	for _, voters := range s.voters {
		if len(voters) == 0 {
			return unreachablePast(query)
		}
	}
	var silent []string
	for k := range s.awaited {
		silent = append(silent, k.site)
	}
	if len(silent) == 0 {
		return late
	}
	slices.Sort(silent)
	return failure.New(kestrelv1.Failure_REFUSED, "%s: the changes after revision %d may be kept only by these sites, which do not answer: %s",
		query.Prefix, query.After, strings.Join(slices.Compact(silent), " "))
}

func unreachablePast(query *wire.WatchQuery) error {
	return failure.New(kestrelv1.Failure_REFUSED, "%s: the sites that may have the changes after revision %d are busy or out of reach", query.Prefix, query.After)
}
