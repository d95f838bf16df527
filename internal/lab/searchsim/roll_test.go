package searchsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/table"
)

// rack is some hosts that report to any site, or to none.
type rack struct {
	*Sim
	name string
	size int
	at   *Site
}

func (s *Sim) newRack(name string, size int, at *Site) *rack {
	r := &rack{s, name, size, at}
	r.repeat()
	return r
}

func (r *rack) repeat() {
	if r.at != nil {
		r.tell(false)
	}
	r.after(time.Second, nil, r.repeat)
}

func (r *rack) tell(last bool) {
	var reports []gossip.Report
	for i := range r.size {
		reports = append(reports, gossip.Report{Row: table.Row{ID: fmt.Sprint(r.name, i)}, Last: last})
	}
	node := r.at.Node
	r.step(r.at, func(now clock.Time) { must(node.Report(reports, node.Epoch(), node.Reading(now), now)) })
}

func (r *rack) retire() {
	r.tell(true)
	r.at = nil
}

func TestASiteAwaitsJustThoseOfItsHostsThatAreNowhere(t *testing.T) {
	for name, c := range map[string]struct {
		events  func(s *Sim, r *rack, home, other *Site)
		flagged bool
	}{
		"they moved without a word": {events: func(_ *Sim, r *rack, _, other *Site) { r.at = other }},
		"they moved as it restarted": {events: func(s *Sim, r *rack, home, other *Site) {
			r.at = other
			s.Restart(home)
		}},
		"they retired elsewhere while it was down": {events: func(s *Sim, r *rack, home, other *Site) {
			s.Kill(home)
			r.at = other
			s.Run(6 * time.Second)
			r.retire()
			s.Run(4 * time.Second)
			s.Restart(home)
		}},
		"they retired between two restarts": {events: func(s *Sim, r *rack, home, _ *Site) {
			s.Restart(home)
			s.Run(2 * time.Second)
			r.retire()
			s.Run(7 * time.Second)
			s.Restart(home)
		}},
		"they were cut just after they moved": {flagged: true, events: func(s *Sim, r *rack, _, other *Site) {
			r.at = other
			s.Run(time.Second)
			r.at = nil
		}},
		"they were cut, and it restarted twice": {flagged: true, events: func(s *Sim, r *rack, home, _ *Site) {
			r.at = nil
			s.Restart(home)
			s.Run(9 * time.Second)
			s.Restart(home)
		}},
		"they were cut, and others came": {flagged: true, events: func(s *Sim, r *rack, home, _ *Site) {
			r.at = nil
			s.Restart(home)
			s.newRack("guest", r.size, home)
		}},
		"they were cut, and it restarted out of reach": {flagged: true, events: func(s *Sim, r *rack, home, _ *Site) {
			r.at, home.Side = nil, 1
			s.Restart(home)
			s.Run(20 * time.Second)
			home.Side = 0
		}},
	} {
		for victim := range 3 {
			t.Run(fmt.Sprint(name, " ", victim), func(t *testing.T) {
				s := New(Config{Seed: 1, Fleet: topologytest.Reference(1, 3)})
				home, other := s.Sites[victim], s.Sites[(victim+1)%3]
				r := s.newRack("host", 5, home)
				var last Answer
				var ask func()
				ask = func() {
					s.Ask(other, &kestrelv1.SearchRequest{}, func(answer Answer) { last = answer })
					s.after(time.Second, nil, ask)
				}
				ask()
				s.Run(10 * time.Second)
				require.Len(t, last.Rows, r.size)
				c.events(s, r, home, other)
				s.Run(40 * time.Second)
				require.Equal(t, c.flagged, len(last.Missing) > 0)
			})
		}
	}
}
