package reads

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// A home is behind unless the feed has sent all that it had at some moment in the last currentFor.
	currentFor = 2 * time.Second
	// namedUnreachable bounds the homes that a status names.
	namedUnreachable = 100
	// unlistedHomes stands in a status for the homes that may have been added.
	unlistedHomes = "*"
)

// lags says how far a feed is behind each of its homes. Only proof makes a home current, and the proof expires, so
// no fault has to be noticed. It is safe for concurrent use.
//
// Say that a read which began at 10.0 s finds a home at revision 70, and that the feed has sent 70 by 10.4 s. The consumer
// then has every write from before 10.0 s, and the home is current until 12.0 s.
type lags struct {
	// caughtUp hears when every home has joined its cell's query.
	caughtUp sleep.Signal

	mu    sync.Mutex
	homes map[string]*lag
	// byCell has the homes in each cell's query, and under zero those that catch up by themselves.
	byCell map[group.ID]map[string]*lag
}

type lag struct {
	// cell is the one whose query has the home, or zero.
	cell group.ID
	// The consumer has been sent the revisions up to sent, and with them every write from before wholeAt.
	sent    uint64
	wholeAt time.Time
	// heads are those that it has yet to reach, oldest first.
	heads []head
	// obstacle is the error of the last try to read the home.
	obstacle error
	// unbegun is set while what is written to the home may never be sent.
	unbegun bool
}

// head is a home's revision, by a linearizable read that began at some time.
type head struct {
	revision uint64
	at       time.Time
}

func newLags() *lags {
	return &lags{caughtUp: sleep.NewSignal(), homes: map[string]*lag{}, byCell: map[group.ID]map[string]*lag{}}
}

// place notes the cell whose query a home is in, or with zero that it catches up by itself.
func (l *lags) place(home string, cell group.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	h := cmp.Or(l.homes[home], &lag{})
	delete(l.byCell[h.cell], home)
	if l.byCell[cell] == nil {
		l.byCell[cell] = map[string]*lag{}
	}
	h.cell, l.homes[home], l.byCell[cell][home] = cell, h, h
	if len(l.byCell[0]) == 0 {
		l.caughtUp.Notify()
	}
}

// noteSent follows the sending of all a home's changes up to a revision.
func (l *lags) noteSent(home string, revision uint64) {
	l.update(home, func(h *lag) { h.sent = revision })
}

func (l *lags) noteHead(home string, next head) {
	l.update(home, func(h *lag) {
		h.heads = slices.DeleteFunc(h.heads, func(old head) bool { return next.at.Sub(old.at) > currentFor })
		h.heads = append(h.heads, next)
	})
}

// noteTry takes the outcome of a read.
func (l *lags) noteTry(home string, err error) {
	l.update(home, func(h *lag) { h.obstacle = err })
}

func (l *lags) noteUnbegun(home string, unbegun bool) {
	l.update(home, func(h *lag) { h.unbegun = unbegun })
}

func (l *lags) update(home string, change func(*lag)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	h := l.homes[home]
	change(h)
	for len(h.heads) > 0 && h.heads[0].revision <= h.sent {
		if h.heads[0].at.After(h.wholeAt) {
			h.wholeAt = h.heads[0].at
		}
		h.heads = h.heads[1:]
	}
}

// sentIn returns how far each home in a cell's query has been sent.
func (l *lags) sentIn(cell group.ID) map[string]uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	sent := map[string]uint64{}
	for name, h := range l.byCell[cell] {
		sent[name] = h.sent
	}
	return sent
}

// status is for a feed that has every home from before listedAt. If none of them can be read, it also says why.
func (l *lags) status(now, listedAt time.Time) (status *kestrelv1.FeedBatch, obstacle error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	status = &kestrelv1.FeedBatch{Kind: kestrelv1.FeedBatch_STATUS, CaughtUp: true}
	age, failing := now.Sub(listedAt), 0
	for name, h := range l.homes {
		age = max(age, now.Sub(h.wholeAt))
		if now.Sub(h.wholeAt) <= currentFor {
			continue
		}
		status.Behind++
		status.CaughtUp = status.CaughtUp && !h.wholeAt.IsZero()
		if h.obstacle != nil {
			failing, obstacle = failing+1, h.obstacle
		}
		if h.obstacle != nil || h.unbegun {
			status.Unreachable = append(status.Unreachable, name)
		}
	}
	if failing < len(l.homes) {
		obstacle = nil
	}
	if now.Sub(listedAt) > currentFor {
		status.Behind++
	}
	if now.Sub(listedAt) > feedPatience {
		status.Unreachable = append(status.Unreachable, unlistedHomes)
	}
	if status.Behind == 0 {
		status.AgeMs = uint32(age.Milliseconds() + 1)
	}
	slices.Sort(status.Unreachable)
	status.Unreachable = status.Unreachable[:min(len(status.Unreachable), namedUnreachable)]
	return status, obstacle
}
