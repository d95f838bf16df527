package gateway

import (
	"cmp"
	"context"
	"iter"
	"sort"
	"strings"
	"sync"
	"time"

	"github.com/gammazero/deque"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/node/budget"
	"example.com/kestrel/internal/node/route"
	"example.com/kestrel/internal/wire"
)

const (
	// watchWait is how long a replica keeps a feed's question. Nothing else would show that the
	// replica has died, so this bounds how long changes can then be held up.
	watchWait = 3 * time.Second
	// voterPatience is how long each voter has to show changes that the nearest lacks.
	voterPatience = 2 * time.Second
	// A home has up to this many feeds for one prefix each, which spare the link the rest of the
	// home's changes. Watchers of further prefixes share a feed of the whole home.
	maxNarrowFeeds = 4
	// A feed keeps changes this long if it has room. A watcher that is further behind asks the cell.
	feedKeepsFor = 5 * time.Second
	// changeBytes is about what a decoded change takes beyond its encoding.
	changeBytes = 256
)

// watches is what a node's watchers share.
type watches struct {
	shares
	// kept is the memory of the changes in feeds. The pages on their way there take from waiting, or
	// if the feed is behind from fetching, so that many idle feeds leave a busy one its room.
	kept, waiting, fetching *budget.Tree

	mu sync.Mutex
	// feeds is by home, then by prefix.
	feeds map[string]map[string]*feed
}

func newWatches(bytes int64) *watches {
	return &watches{
		shares: shares{calls: budget.NewTree(bytes / 2), answers: budget.NewTree(bytes / 8)},
		kept:   budget.NewTree(bytes / 4), waiting: budget.NewTree(bytes / 16), fetching: budget.NewTree(bytes / 16),
		feeds: map[string]map[string]*feed{},
	}
}

// feed follows the changes under one prefix for all the watchers on this node that it covers.
type feed struct {
	home, prefix string
	stop         context.CancelFunc
	// watchers is guarded by watches.mu.
	watchers int

	mu sync.Mutex
	// pages holds every change after floor, up to head.
	pages       deque.Deque[feedPage]
	floor, head uint64
	// err is why the feed has ended. Once it is set, head stays as it is.
	err error
	// sleepers holds, by prefix, the watchers that have had everything. lengths counts their prefixes
	// by length, so that a change finds its watchers without a look at the others.
	sleepers map[string]map[*watcher]struct{}
	lengths  map[int]int
}

type feedPage struct {
	changes []*kestrelv1.Change
	upTo    uint64
	at      time.Time
	claim   *budget.Claim
}

// joinFeed returns a feed that covers a prefix. If that is new, it starts after the given revision.
func (g *Server) joinFeed(home, prefix string, after uint64) *feed {
	g.watches.mu.Lock()
	defer g.watches.mu.Unlock()
	feeds := g.watches.feeds[home]
	if feeds == nil {
		feeds = map[string]*feed{}
		g.watches.feeds[home] = feeds
	}
	if feeds[prefix] == nil && len(feeds) >= maxNarrowFeeds {
		prefix = home + "/"
	}
	if feeds[prefix] == nil {
		ctx, stop := context.WithCancel(context.Background())
		f := &feed{home: home, prefix: prefix, stop: stop, floor: after, head: after, sleepers: map[string]map[*watcher]struct{}{}, lengths: map[int]int{}}
		feeds[prefix] = f
		go g.runFeed(ctx, f, after)
	}
	feeds[prefix].watchers++
	return feeds[prefix]
}

func (g *Server) leaveFeed(f *feed) {
	g.watches.mu.Lock()
	defer g.watches.mu.Unlock()
	if f.watchers--; f.watchers == 0 {
		g.watches.unlist(f)
		f.stop()
	}
}

func (w *watches) unlist(f *feed) {
	if feeds := w.feeds[f.home]; feeds[f.prefix] == f {
		if delete(feeds, f.prefix); len(feeds) == 0 {
			delete(w.feeds, f.home)
		}
	}
}

// runFeed asks the cell until that fails, and keeps the feed's pages until its last watcher has left.
func (g *Server) runFeed(ctx context.Context, f *feed, after uint64) {
	err := g.fill(ctx, f, after)
	g.watches.mu.Lock()
	g.watches.unlist(f)
	g.watches.mu.Unlock()
	f.fail(err)
	<-ctx.Done()
	for page := range f.pages.IterPopFront() {
		page.claim.Release()
	}
}

func (g *Server) fill(ctx context.Context, f *feed, after uint64) error {
	for tree, least := g.watches.waiting, leastAnswerBytes; ; {
		cell, _ := g.config.Caller.Table().Home(f.home)
		claim, err := tree.Take(ctx, budget.Ask{Path: []string{cell.String(), f.prefix}, Least: int64(least), Most: mostAnswerBytes})
		if err != nil {
			return err
		}
		answer, err := g.events(ctx, f.home, f.prefix, after, int(claim.Bytes()), watchWait)
		if err == nil {
			f.add(answer.Answer, g.watches.kept)
		}
		if claim.Release(); err != nil {
			return err
		}
		if after, tree, least = answer.Position, g.watches.waiting, leastAnswerBytes; answer.More {
			tree, least = g.watches.fetching, max(int(answer.NeedsBytes), leastPageBytes)
		}
	}
}

// events reads the next changes from the nearest replica, which waits for a while if there are none.
func (g *Server) events(ctx context.Context, home, prefix string, after uint64, maxBytes int, wait time.Duration) (found, error) {
	query := &wire.Query{Kind: &wire.Query_Watch{Watch: &wire.WatchQuery{Prefix: prefix, After: after}}, MaxBytes: uint32(maxBytes)}
	ctx, cancel := bound(ctx)
	defer cancel()
	answer, err := g.query(ctx, home, route.CellQuery{Query: query, Stale: true, Wait: wait})
	if err != nil {
		return found{}, err
	}
	if answer.Code == wire.Code_COMPACTED {
		answer.Answer = cmp.Or(g.eventsElsewhere(ctx, answer.cell, query), answer.Answer)
	}
	return answer, codeError(answer.Code, answer.Detail, prefix)
}

// eventsElsewhere asks each voter in turn, and returns nil if none has the changes. One that has just started, or
// copied a snapshot, has fewer than the others.
func (g *Server) eventsElsewhere(ctx context.Context, cell group.ID, query *wire.Query) *wire.Answer {
	voters, _ := g.config.Caller.Table().Voters(cell)
	for _, site := range voters {
		request := route.CellQuery{Query: query, Stale: true}.Request(cell)
		request.Site = site
		ctx, cancel := context.WithTimeout(ctx, voterPatience)
		response, err := g.config.Caller.Call(ctx, request)
		if cancel(); err != nil {
			continue
		}
		if answer, err := response.Answer(); err == nil && answer.Code == wire.Code_OK && (answer.Position > query.GetWatch().After || answer.More) {
			return answer
		}
	}
	return nil
}

func publicChanges(events []*wire.Event) []*kestrelv1.Change {
	changes := make([]*kestrelv1.Change, len(events))
	for i, event := range events {
		changes[i] = &kestrelv1.Change{Kind: kestrelv1.Change_Kind(event.Kind), Revision: event.Revision, Record: publicRecord(event.Record)}
	}
	return changes
}

// add takes the cell's next answer, and wakes the watchers that it concerns.
func (f *feed) add(answer *wire.Answer, kept *budget.Tree) {
	page := feedPage{changes: publicChanges(answer.Events), upTo: answer.Position, at: time.Now()}
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.pages.Len() > 0 && page.at.Sub(f.pages.Front().at) > feedKeepsFor {
		f.dropOldest()
	}
	for _, change := range page.changes {
		for length := range f.lengths {
			key := change.Record.Key
			f.wake(key[:min(length, len(key))])
		}
	}
	if f.head = page.upTo; len(page.changes) == 0 {
		return
	}
	ask := budget.Ask{Path: []string{f.home, f.prefix}, Least: int64(answer.SizeVT() + changeBytes*len(page.changes))}
	for page.claim = kept.Try(ask); page.claim == nil && f.pages.Len() > 0; page.claim = kept.Try(ask) {
		f.dropOldest()
	}
	if page.claim == nil {
		f.floor = f.head
	} else {
		f.pages.PushBack(page)
	}
}

func (f *feed) dropOldest() {
	page := f.pages.PopFront()
	f.floor = page.upTo
	page.claim.Release()
}

func (f *feed) fail(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.err = err
	for prefix := range f.sleepers {
		f.wake(prefix)
	}
}

func (f *feed) wake(prefix string) {
	for w := range f.sleepers[prefix] {
		f.unsleep(w)
		w.wake.notify()
	}
}

// unsleep moves a watcher up to the head, since nothing that came while it slept was for it.
func (f *feed) unsleep(w *watcher) {
	w.after = max(w.after, f.head)
	if delete(f.sleepers[w.prefix], w); len(f.sleepers[w.prefix]) > 0 {
		return
	}
	delete(f.sleepers, w.prefix)
	if f.lengths[len(w.prefix)]--; f.lengths[len(w.prefix)] == 0 {
		delete(f.lengths, len(w.prefix))
	}
}

// rouse ends a watcher's sleep, unless the feed has.
func (f *feed) rouse(w *watcher) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, asleep := f.sleepers[w.prefix][w]; asleep {
		f.unsleep(w)
	}
}

type feedState int

const (
	feedHasNews feedState = iota
	// feedIsAhead says that the feed no longer has, or never had, the watcher's next changes.
	feedIsAhead
	// feedIsQuiet says that the watcher is now asleep, and must be roused before it looks again.
	feedIsQuiet
	feedHasFailed
)

// look says what the feed has for a watcher, and with news how large the first change is.
func (f *feed) look(w *watcher) (state feedState, firstBytes int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if w.after < f.floor {
		return feedIsAhead, 0
	}
	for change := range f.after(w) {
		w.after = change.Revision - 1
		return feedHasNews, change.SizeVT()
	}
	if w.after = max(w.after, f.head); f.err != nil {
		return feedHasFailed, 0
	}
	if f.sleepers[w.prefix] == nil {
		f.sleepers[w.prefix] = map[*watcher]struct{}{}
		f.lengths[len(w.prefix)]++
	}
	f.sleepers[w.prefix][w] = struct{}{}
	return feedIsQuiet, 0
}

// changes returns a watcher's next changes, as far as they fit. It has none if the feed has moved on.
func (f *feed) changes(w *watcher, room int) *kestrelv1.WatchResponse {
	f.mu.Lock()
	defer f.mu.Unlock()
	if w.after < f.floor {
		return &kestrelv1.WatchResponse{Revision: w.after}
	}
	response := &kestrelv1.WatchResponse{Revision: max(w.after, f.head)}
	for change := range f.after(w) {
		if room -= change.SizeVT(); room < 0 {
			response.Revision = change.Revision - 1
			break
		}
		response.Changes = append(response.Changes, change)
	}
	return response
}

// after yields the changes that a watcher has yet to get.
func (f *feed) after(w *watcher) iter.Seq[*kestrelv1.Change] {
	return func(yield func(*kestrelv1.Change) bool) {
		for i := sort.Search(f.pages.Len(), func(i int) bool { return f.pages.At(i).upTo > w.after }); i < f.pages.Len(); i++ {
			for _, change := range f.pages.At(i).changes {
				if change.Revision > w.after && strings.HasPrefix(change.Record.Key, w.prefix) && !yield(change) {
					return
				}
			}
		}
	}
}
