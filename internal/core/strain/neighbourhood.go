package strain

import "time"

const (
	// A node that is short of time asks its neighbours this often.
	askEvery = time.Second
	// An answer counts until the next, which is late among nodes that all are. So word of a shortage lasts long, and word of spare time does not.
	shortageLasts, spareLasts = 10 * time.Second, 3 * askEvery
	// A node that has been short counts as such for this long, so that a lull between two stalls draws no sessions.
	shortFor = 3 * time.Second
)

// Neighbourhood decides, once for all of a node's sessions, whether another node could serve them better. Sessions that
// each found out for themselves would cost a busy region more time than it has to spare.
//
// A node that is short of time asks its neighbours whether they are too. If all are, the shortage is shared, and the sessions
// should wait where they are. If one is not, they may go there. A node with time to spare asks nothing.
type Neighbourhood struct {
	shortUntil, askAt time.Duration
	full              bool
	answers           map[string]answer
}

type answer struct {
	short bool
	until time.Duration
}

// Note takes how the node fares. Late says that its sessions' renewals are answered late, for whatever reason.
func (n *Neighbourhood) Note(now time.Duration, own Reading, late bool) {
	n.full = own.Full
	if own.Short() || late {
		n.shortUntil = now + shortFor
	}
}

// Short is what the node answers its neighbours.
func (n *Neighbourhood) Short(now time.Duration) bool { return now < n.shortUntil }

// Asks reports whether the neighbours are to be asked now.
func (n *Neighbourhood) Asks(now time.Duration) bool {
	if !n.Short(now) || now < n.askAt {
		return false
	}
	n.askAt = now + askEvery
	return true
}

// Hear takes a neighbour's answer.
func (n *Neighbourhood) Hear(now time.Duration, site string, short bool) {
	if n.answers == nil {
		n.answers = map[string]answer{}
	}
	n.answers[site] = answer{short, now + spareLasts}
	if short {
		n.answers[site] = answer{short, now + shortageLasts}
	}
}

// Shared reports whether the node is short of time and no neighbour is better off. While none has answered, only
// a full machine counts: a node that is starved by itself must lose its sessions, and may be too slow to hear that.
func (n *Neighbourhood) Shared(now time.Duration) bool {
	heard := false
	for _, a := range n.answers {
		if now >= a.until {
			continue
		}
		if !a.short {
			return false
		}
		heard = true
	}
	return n.Short(now) && (heard || n.full)
}
