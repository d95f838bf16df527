package cell

import (
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/core/lease"
)

// A drain or a failback recalls as many leases at once as its controllers have given up in the last recallsLast. So none
// waits much longer than that for its turn, and slow controllers are never asked for more than leastRecalls.
//
// Say that a recall takes 200 ms. Then 128 are open at first, and 4,096 after about two seconds.

const (
	// leastRecalls is for one session, and mostRecalls for all that are above that.
	leastRecalls, mostRecalls = 128, 4096
	recallsLast               = 600 * time.Millisecond
)

// recallPace implements lease.Pace.
type recallPace struct {
	now time.Duration
	// short says that the leader has more urgent work.
	short    bool
	sessions map[lease.SessionID]*recalls
}

// recalls follows those that move one session's records.
type recalls struct {
	open      int
	plannedAt time.Duration
	ended     []endedRecalls
}

type endedRecalls struct {
	at    time.Duration
	count int
}

// begin comes before each plan.
func (p *recallPace) begin(now time.Duration, short bool) {
	p.now, p.short = now, short
	maps.DeleteFunc(p.sessions, func(_ lease.SessionID, r *recalls) bool {
		r.ended = slices.DeleteFunc(r.ended, func(e endedRecalls) bool { return now-e.at > recallsLast })
		return now-r.plannedAt > recallsLast
	})
}

func (p *recallPace) Limit(id lease.SessionID) int {
	r, ended := p.sessions[id], 0
	if r == nil || p.short {
		return leastRecalls
	}
	for _, e := range r.ended {
		ended += e.count
	}
	return max(min(ended, mostRecalls/len(p.sessions)), leastRecalls)
}

func (p *recallPace) Planned(id lease.SessionID, open, added int) {
	r := p.sessions[id]
	if r == nil && added == 0 {
		return
	}
	if r == nil {
		if r = (&recalls{}); p.sessions == nil {
			p.sessions = map[lease.SessionID]*recalls{}
		}
		p.sessions[id] = r
	}
	if added == 0 {
		// The plan may have stopped counting at its limit.
		return
	}
	r.ended = append(r.ended, endedRecalls{p.now, max(r.open-open, 0)})
	r.open, r.plannedAt = open+added, p.now
}
