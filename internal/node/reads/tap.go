package reads

import (
	"context"
	"iter"
	"sort"
	"strings"
	"sync"
	"time"

	"github.com/gammazero/deque"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/process/budget"
	"example.com/kestrel/internal/wire"
)

const (
	// watchWait is how long a replica keeps a tap's question. Nothing else would show that the
	// replica has died, so this bounds how long changes can then be held up.
	watchWait = 3 * time.Second
	// A home has up to this many taps for one prefix each, which spare the link the rest of the
	// home's changes. Watchers of further prefixes share a tap of the whole home.
	maxNarrowTaps = 4
	// A tap keeps changes this long if it has room. A watcher that is further behind asks the cell.
	tapKeepsFor = 5 * time.Second
	// changeBytes is about what a decoded change takes beyond its encoding.
	changeBytes = 256
)

// watches is what a node's watchers share.
type watches struct {
	shares
	// kept is the memory of the changes in taps. The pages on their way there take from waiting, or
	// if the tap is behind from fetching, so that many idle taps leave a busy one its room.
	kept, waiting, fetching *budget.Tree

	mu sync.Mutex
	// taps is by home, then by prefix.
	taps map[string]map[string]*tap
}

func newWatches(bytes int64) *watches {
	return &watches{
		shares: shares{calls: budget.NewTree(bytes / 2), answers: budget.NewTree(bytes / 8)},
		kept:   budget.NewTree(bytes / 4), waiting: budget.NewTree(bytes / 16), fetching: budget.NewTree(bytes / 16),
		taps: map[string]map[string]*tap{},
	}
}

// tap follows the changes under one prefix for all the watchers on this node that it covers.
type tap struct {
	home, prefix string
	stop         context.CancelFunc
	// watchers is guarded by watches.mu.
	watchers int

	mu sync.Mutex
	// pages holds every change after floor, up to head.
	pages       deque.Deque[tapPage]
	floor, head uint64
	// err is why the tap has ended. Once it is set, head stays as it is.
	err error
	// sleepers holds, by prefix, the watchers that have had everything. lengths counts their prefixes
	// by length, so that a change finds its watchers without a look at the others.
	sleepers map[string]map[*watcher]struct{}
	lengths  map[int]int
}

type tapPage struct {
	changes []*kestrelv1.Change
	upTo    uint64
	at      time.Time
	claim   *budget.Claim
}

// joinTap returns a tap that covers a prefix. If that is new, it starts after the given revision.
func (s *Server) joinTap(home, prefix string, after uint64) *tap {
	s.watches.mu.Lock()
	defer s.watches.mu.Unlock()
	taps := s.watches.taps[home]
	if taps == nil {
		taps = map[string]*tap{}
		s.watches.taps[home] = taps
	}
	if taps[prefix] == nil && len(taps) >= maxNarrowTaps {
		prefix = home + "/"
	}
	if taps[prefix] == nil {
		ctx, stop := context.WithCancel(context.Background())
		f := &tap{home: home, prefix: prefix, stop: stop, floor: after, head: after, sleepers: map[string]map[*watcher]struct{}{}, lengths: map[int]int{}}
		taps[prefix] = f
		go s.runTap(ctx, f, after)
	}
	taps[prefix].watchers++
	return taps[prefix]
}

func (s *Server) leaveTap(f *tap) {
	s.watches.mu.Lock()
	defer s.watches.mu.Unlock()
	if f.watchers--; f.watchers == 0 {
		s.watches.unlist(f)
		f.stop()
	}
}

func (w *watches) unlist(f *tap) {
	if taps := w.taps[f.home]; taps[f.prefix] == f {
		if delete(taps, f.prefix); len(taps) == 0 {
			delete(w.taps, f.home)
		}
	}
}

// runTap asks the cell until that fails, and keeps the tap's pages until its last watcher has left.
func (s *Server) runTap(ctx context.Context, f *tap, after uint64) {
	err := s.fill(ctx, f, after)
	s.watches.mu.Lock()
	s.watches.unlist(f)
	s.watches.mu.Unlock()
	f.fail(err)
	<-ctx.Done()
	for page := range f.pages.IterPopFront() {
		page.claim.Release()
	}
}

func (s *Server) fill(ctx context.Context, f *tap, after uint64) (err error) {
	defer s.contain(&err)
	for tree, least := s.watches.waiting, leastAnswerBytes; ; {
		cell, _ := s.config.Caller.Table().Home(f.home)
		claim, err := tree.Take(ctx, budget.Ask{Path: []string{cell.String(), f.prefix}, Least: int64(least), Most: mostAnswerBytes})
		if err != nil {
			return err
		}
		answer, err := s.addPage(ctx, f, after, claim)
		if err != nil {
			return err
		}
		if after, tree, least = answer.Position, s.watches.waiting, leastAnswerBytes; answer.More {
			tree, least = s.watches.fetching, max(int(answer.NeedsBytes), leastPageBytes)
		}
	}
}

// addPage asks for as much as a claim covers, and gives that back.
func (s *Server) addPage(ctx context.Context, f *tap, after uint64, claim *budget.Claim) (found, error) {
	defer claim.Release()
	answer, err := s.events(ctx, f.home, &wire.WatchQuery{Prefix: f.prefix, After: after}, int(claim.Bytes()), watchWait)
	if err == nil {
		f.add(answer.Answer, s.watches.kept)
	}
	return answer, err
}

func publicChanges(events []*wire.Event) []*kestrelv1.Change {
	changes := make([]*kestrelv1.Change, len(events))
	for i, event := range events {
		changes[i] = &kestrelv1.Change{Kind: kestrelv1.Change_Kind(event.Kind), Revision: event.Revision, Record: publicRecord(event.Record), Expired: kestrelv1.Change_Idle(event.Expired)}
	}
	return changes
}

// add takes the cell's next answer, and wakes the watchers that it concerns.
func (f *tap) add(answer *wire.Answer, kept *budget.Tree) {
	page := tapPage{changes: publicChanges(answer.Events), upTo: answer.Position, at: time.Now()}
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.pages.Len() > 0 && page.at.Sub(f.pages.Front().at) > tapKeepsFor {
		f.dropOldest()
	}
	for _, change := range page.changes {
		for length := range f.lengths {
			key := change.Record.Key
			f.wake(key[:min(length, len(key))])
		}
	}
	if len(page.changes) > 0 {
		f.keep(page, answer.SizeVT(), kept)
	}
	// The head moves last, so that a panic has no watcher skip the page.
	f.head = page.upTo
}

func (f *tap) keep(page tapPage, bytes int, kept *budget.Tree) {
	ask := budget.Ask{Path: []string{f.home, f.prefix}, Least: int64(bytes + changeBytes*len(page.changes))}
	for page.claim = kept.Try(ask); page.claim == nil && f.pages.Len() > 0; page.claim = kept.Try(ask) {
		f.dropOldest()
	}
	if page.claim == nil {
		f.floor = page.upTo
	} else {
		f.pages.PushBack(page)
	}
}

func (f *tap) dropOldest() {
	page := f.pages.PopFront()
	f.floor = page.upTo
	page.claim.Release()
}

func (f *tap) fail(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.err = err
	for prefix := range f.sleepers {
		f.wake(prefix)
	}
}

func (f *tap) wake(prefix string) {
	for w := range f.sleepers[prefix] {
		f.unsleep(w)
		w.wake.Notify()
	}
}

// unsleep moves a watcher up to the head, since nothing that came while it slept was for it.
func (f *tap) unsleep(w *watcher) {
	w.after = max(w.after, f.head)
	if delete(f.sleepers[w.prefix], w); len(f.sleepers[w.prefix]) > 0 {
		return
	}
	delete(f.sleepers, w.prefix)
	if f.lengths[len(w.prefix)]--; f.lengths[len(w.prefix)] == 0 {
		delete(f.lengths, len(w.prefix))
	}
}

// rouse ends a watcher's sleep, unless the tap has.
func (f *tap) rouse(w *watcher) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, asleep := f.sleepers[w.prefix][w]; asleep {
		f.unsleep(w)
	}
}

type tapState int

const (
	tapHasNews tapState = iota
	// tapIsAhead says that the tap no longer has, or never had, the watcher's next changes.
	tapIsAhead
	// tapIsQuiet says that the watcher is now asleep, and must be roused before it looks again.
	tapIsQuiet
	tapHasFailed
)

// look says what the tap has for a watcher, and with news how large the first change is.
func (f *tap) look(w *watcher) (state tapState, firstBytes int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if w.after < f.floor {
		return tapIsAhead, 0
	}
	for change := range f.after(w) {
		w.after = change.Revision - 1
		return tapHasNews, change.SizeVT()
	}
	if w.after = max(w.after, f.head); f.err != nil {
		return tapHasFailed, 0
	}
	if f.sleepers[w.prefix] == nil {
		f.sleepers[w.prefix] = map[*watcher]struct{}{}
		f.lengths[len(w.prefix)]++
	}
	f.sleepers[w.prefix][w] = struct{}{}
	return tapIsQuiet, 0
}

// changes returns a watcher's next changes, as far as they fit. It has none if the tap has moved on.
func (f *tap) changes(w *watcher, bytesLeft int) *kestrelv1.WatchResponse {
	f.mu.Lock()
	defer f.mu.Unlock()
	if w.after < f.floor {
		return &kestrelv1.WatchResponse{Revision: w.after}
	}
	response := &kestrelv1.WatchResponse{Revision: max(w.after, f.head)}
	for change := range f.after(w) {
		if bytesLeft -= change.SizeVT(); bytesLeft < 0 {
			response.Revision = change.Revision - 1
			break
		}
		response.Changes = append(response.Changes, change)
	}
	return response
}

// after yields the changes that a watcher has yet to get.
func (f *tap) after(w *watcher) iter.Seq[*kestrelv1.Change] {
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
