package transport

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// maxProcesses is how many of a site's processes are remembered.
const maxProcesses = 8

var errOusted = fmt.Errorf("%w: another process of its site answers at the site's address; stop the replaced machine's node", errRefused)

// process tells apart the runs of a site's node. Zero is one that has not greeted yet.
type process uint32

// processes decides which process is a site, when a replaced machine runs beside its successor: the one that
// answers at the site's address. A newcomer is believed at once, since it is nearly always a restart. Word from
// any other then shows that two are alive, and the address is dialled. Each dial ousts all whom it did not reach,
// until one reaches them.
type processes struct {
	// latest is the last to have greeted and been admitted.
	latest atomic.Uint32

	// mu may be taken under a link's lock.
	mu    sync.Mutex
	known []sighting
	// contested says that two have been heard at once, so that one may have been sent the other's answers.
	contested bool
}

type sighting struct {
	process process
	first   time.Time
	ousted  bool
}

// greet notes a greeting, on a connection that this node dialled at some time or else accepted. It reports whether
// the process is admitted, whether others have been ousted for it, and whether any of those was heard beside it.
func (ps *processes) greet(theirs process, dialledAt time.Time) (admitted, ousts, contested bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if !slices.ContainsFunc(ps.known, func(s sighting) bool { return s.process == theirs }) {
		ps.known = append(ps.known[max(0, len(ps.known)+1-maxProcesses):], sighting{process: theirs, first: time.Now()})
	}
	for i := range ps.known {
		switch s := &ps.known[i]; {
		case s.process == theirs && s.ousted && dialledAt.IsZero():
			return false, false, false
		case s.process == theirs:
			s.ousted = false
		case !s.ousted && s.first.Before(dialledAt):
			// One that came after the dial began may be the next run of the one that it reached.
			s.ousted, ousts = true, true
		}
	}
	ps.latest.Store(uint32(theirs))
	if ousts {
		contested, ps.contested = ps.contested, false
	}
	return true, ousts, contested
}

func (ps *processes) ousted(theirs process) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return slices.ContainsFunc(ps.known, func(s sighting) bool { return s.process == theirs && s.ousted })
}

// contests notes word from a process, and reports whether another has greeted since and the two are yet to be told apart.
func (ps *processes) contests(theirs process) bool {
	if theirs == 0 || theirs == process(ps.latest.Load()) || ps.ousted(theirs) {
		return false
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.contested = true
	return true
}

// meet judges the process that has greeted on a connection.
func (p *peer) meet(s *stream, theirs process) error {
	admitted, ousts, contested := p.processes.greet(theirs, s.dialledAt)
	if !admitted {
		// The address may have changed hands since.
		p.verify(settleTime)
		return errOusted
	}
	if !ousts {
		return nil
	}
	for lane := range p.links {
		// A break makes the survivor repeat the requests whose answers went astray.
		broken := contested && Lane(lane) == LaneRequest
		p.links[lane].abortIf(func(other *stream) bool {
			return broken && other != s && other.confirmed || p.processes.ousted(other.theirs.process())
		})
	}
	l := &p.links[LaneDatagram]
	l.mu.Lock()
	defer l.mu.Unlock()
	p.keys.dropIf(func(k *key) bool { return p.processes.ousted(k.process) })
	l.advance()
	return nil
}

// verify has the site's address dialled, unless a key was agreed within so long.
func (p *peer) verify(unless time.Duration) {
	l := &p.links[LaneDatagram]
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(p.keys.installed) >= unless {
		l.rekey()
	}
}
