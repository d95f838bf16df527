package reads

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/node/inflow"
	"example.com/kestrel/internal/process/budget"
	"example.com/kestrel/internal/shared/limits"
)

// A feed keeps nothing for its consumer: it reads the next page once the last one has left. Each home first catches up by
// itself (feed_home.go), in its turn (feed_turns.go). It then joins the others of its cell, for all of which one query asks (feed_cell.go).
// Its status rests on proofs that each home has been sent to its end (feed_lag.go), and that no home is missing (feed_listing.go).
// A feed from now first waits for its homes to begin (feed_opening.go).
const (
	// statusPeriod is how often a feed says how it stands, and looks for new homes.
	statusPeriod = 500 * time.Millisecond
	// fedHomeBytes is about what a home costs a feed outside its turn.
	fedHomeBytes = 4 << 10
)

// feed is one call of Feed.
type feed struct {
	server *Server
	who    caller
	reader reader
	stream *sharedStream
	// id keeps the feed's shares of memory apart from those of others on its connection.
	id, prefix string
	mark       uint32
	end        context.CancelCauseFunc
	running    sync.WaitGroup
	began      time.Time
	forBackup  bool
	ownersOnly bool
	lags       *lags
	listing    listing
	regions    regions
	turns      turns
	// beginnings takes the first batches of homes that are fed from now, until opened is closed.
	beginnings chan *kestrelv1.FeedBatch
	opened     chan struct{}
	// readsRelabelled is the consumer's word. Those of 0.6.0 ignore relabellings, and yet save the positions after them.
	readsRelabelled bool
	// homes, and how many of the root's have been looked at, belong to the call's goroutine.
	homes     map[string]bool
	rootHomes int
	// So do these of a backup's feed: the realm that it is for, each home's, and whether some home's is not known yet.
	realm     *string
	realms    map[string]string
	undecided bool

	mu sync.Mutex
	// joining has, for each cell that is being asked, the homes that its next query adds.
	joining map[group.ID][]*fedHome
}

// sharedStream lets several goroutines send.
type sharedStream struct {
	grpc.ServerStream
	mu sync.Mutex
}

func (s *sharedStream) SendMsg(message any) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ServerStream.SendMsg(message)
}

// Feed serves the call of that name in kestrelv1.OwnershipServer.
func (s *Server) Feed(request *kestrelv1.FeedRequest, stream kestrelv1.Ownership_FeedServer) error {
	ctx, end := context.WithCancelCause(stream.Context())
	who := newCaller(ctx)
	f := &feed{
		server: s, who: who, reader: s.readerOf(ctx, who), stream: &sharedStream{ServerStream: stream}, id: rand.Text(), end: end,
		began: time.Now(), forBackup: request.ForBackup, ownersOnly: request.OwnersOnly, lags: newLags(), homes: map[string]bool{}, joining: map[group.ID][]*fedHome{},
		beginnings: make(chan *kestrelv1.FeedBatch), opened: make(chan struct{}),
		readsRelabelled: len(metadata.ValueFromIncomingContext(ctx, kestrelv1.RelabelledHeader)) > 0,
	}
	defer context.AfterFunc(s.config.Leaving, func() {
		end(failure.New(kestrelv1.Failure_REFUSED, "this node is stopping; resume the feed on another"))
	})()
	end(f.run(ctx, request))
	f.running.Wait()
	return failure.Of(context.Cause(ctx))
}

func (f *feed) run(ctx context.Context, request *kestrelv1.FeedRequest) (err error) {
	defer f.server.contain(&err)
	homes, err := f.open(ctx, request)
	if err != nil {
		return err
	}
	place := f.server.watches.calls.Try(budget.Ask{Path: []string{"feeds", f.who.name, f.id}, Least: int64(2*callBytes + len(homes)*fedHomeBytes)})
	if place == nil {
		return failure.New(kestrelv1.Failure_REFUSED, "this client has as many feeds as its share of the node's memory allows")
	}
	defer place.Release()
	if f.takesNewHomes() {
		f.keepListing(ctx)
	}
	var fromNow []string
	if request.FromNow {
		fromNow = slices.Sorted(maps.Keys(f.homes))
	}
	if err := f.startAll(ctx, homes, request.FromNow); err != nil {
		return err
	}
	for tick := time.Tick(statusPeriod); ; fromNow = nil {
		listedAt, err := f.startNewHomes(ctx)
		if err != nil {
			return err
		}
		if err := f.report(listedAt, fromNow); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-f.lags.caughtUp:
		case <-tick:
		}
	}
}

// startNewHomes returns a time at which no home existed that the feed now lacks.
func (f *feed) startNewHomes(ctx context.Context) (listedAt time.Time, _ error) {
	if !f.takesNewHomes() {
		return time.Now(), nil
	}
	_, listedAt = f.listing.times()
	homes, err := f.admit(f.knownHomes(), &kestrelv1.FeedRequest{})
	f.start(ctx, homes)
	if f.undecided {
		listedAt = f.began
	}
	return listedAt, err
}

// open checks a request, and returns the homes that it covers now.
func (f *feed) open(ctx context.Context, request *kestrelv1.FeedRequest) (_ []*fedHome, err error) {
	if f.prefix, err = limits.CanonicalPrefix(request.Prefix); err != nil {
		return nil, failure.OfInput(err)
	}
	if err := cmp.Or(f.checkOwnersOnly(), f.checkRealm(request)); err != nil {
		return nil, err
	}
	first := limits.FirstHome(f.prefix)
	names, _ := limits.Opens(f.prefix, first)
	if err := f.who.MayReadKey(cmp.Or(first, "*") + "/" + names); err != nil {
		return nil, err
	}
	ctx, cancel := inflow.Bound(ctx)
	defer cancel()
	if f.mark, err = f.server.config.Incarnation(ctx); err != nil {
		return nil, err
	}
	for home := range request.Cursor {
		if !f.covers(home) {
			return nil, failure.Invalid("the cursor has home %q, which is not under the prefix", home)
		}
	}
	homes, err := f.existing(ctx, first)
	if err != nil {
		return nil, err
	}
	return f.admit(slices.AppendSeq(homes, maps.Keys(request.Cursor)), request)
}

// existing lists the homes that the prefix names. One that it names outright fails the feed if it is unknown.
func (f *feed) existing(ctx context.Context, first string) (homes []string, _ error) {
	if first == "" {
		if err := f.server.config.Caller.Table().Resolver().ResolveHomes(ctx, ""); err != nil {
			return nil, err
		}
		f.listing.note(f.began, true)
		return f.knownHomes(), nil
	}
	if strings.Contains(f.prefix, "/") {
		return []string{first}, nil
	}
	for number := range uint32(limits.SpaceHomes) {
		homes = append(homes, limits.SpaceHome(strings.TrimSuffix(f.prefix, limits.SpaceSeparator), number))
	}
	return homes, nil
}

func (f *feed) covers(home string) bool {
	_, opened := limits.Opens(f.prefix, home)
	return opened
}

// admit returns those of some homes that are new to the feed, each at the position that a request gives it.
func (f *feed) admit(names []string, request *kestrelv1.FeedRequest) (homes []*fedHome, _ error) {
	fromNow := map[string]bool{}
	for _, name := range request.FromNowHomes {
		fromNow[name] = true
	}
	f.reviewRealms()
	for _, name := range names {
		if f.homes[name] || !f.wants(name) {
			continue
		}
		h, err := f.newHome(name, request.Cursor[name], request.FromNow || fromNow[name])
		if err != nil {
			return nil, err
		}
		f.homes[name] = true
		homes = append(homes, h)
	}
	return homes, nil
}

// spawn does part of the feed's work in the background. A panic there ends the feed.
func (f *feed) spawn(work func()) {
	contained := func() (err error) {
		defer f.server.contain(&err)
		work()
		return nil
	}
	f.running.Go(func() {
		if err := contained(); err != nil {
			f.end(err)
		}
	})
}

// report sends a status. It fails if the node can read none of the homes, since another node may.
func (f *feed) report(listedAt time.Time, fromNow []string) error {
	now := time.Now()
	status, obstacle := f.lags.status(now, listedAt)
	status.MadeMs, status.FromNowHomes = uint64(now.Sub(f.began).Milliseconds()+1), fromNow
	if err := f.stream.SendMsg(&kestrelv1.FeedResponse{Batches: []*kestrelv1.FeedBatch{status}}); err != nil || obstacle == nil {
		return err
	}
	return failure.New(kestrelv1.Failure_REFUSED, "this node can read none of the feed's homes: %v", obstacle)
}

// read gives each kind of the feed's reads its own share of a cell's memory, so that new changes do not wait behind old ones.
func (f *feed) read(kind, home string) *read {
	r := f.server.newRead(f.server.watches.shares, f.reader, kind+" "+f.id, home)
	r.unpaced = true
	return r
}

// send returns once the batches of some homes have left the node.
func (f *feed) send(r *read, claim *budget.Claim, batches []*kestrelv1.FeedBatch, homes ...*fedHome) {
	if len(batches) > 0 {
		if err := r.send(f.stream, &kestrelv1.FeedResponse{Batches: batches}, claim); err != nil {
			f.end(err)
			return
		}
	}
	for _, h := range homes {
		f.lags.noteSent(h.name, h.at.Revision)
	}
}
