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

// keepAsking has a site ask for all hosts every second.
func (s *Sim) keepAsking(site *Site, each func(Answer)) {
	s.Ask(site, &kestrelv1.SearchRequest{}, each)
	s.after(time.Second, nil, func() { s.keepAsking(site, each) })
}

func TestEveryAnswerOwnsUpToAHostThatIsCutOffAlone(t *testing.T) {
	for name, end := range map[string]func(r *rack, home, other *Site){
		"it returns":           func(r *rack, home, _ *Site) { r.at = home },
		"it returns next door": func(r *rack, _, other *Site) { r.at = other },
		"it retires":           func(r *rack, home, _ *Site) { r.at = home; r.retire() },
		"it is declared gone":  func(r *rack, home, _ *Site) { r.step(home, home.kestrel().ForgetSilent) },
	} {
		for _, restartAfter := range []time.Duration{0, 10 * time.Second, gossip.LoneLimit + time.Minute} {
			t.Run(fmt.Sprint(name, " ", restartAfter), func(t *testing.T) {
				s := New(Config{Seed: 1, Fleet: topologytest.Reference(2, 3)})
				home, other := s.Sites[0], s.Sites[1]
				r := s.newRack("cut", 1, home)
				s.newRack("sound", 4, home)
				s.Run(10 * time.Second)
				var last Answer
				cut := s.Now()
				s.keepAsking(s.Sites[3], func(answer Answer) {
					if last = answer; cut != 0 && len(answer.Rows) < 5 && len(answer.Missing) == 0 {
						require.Greater(t, s.Now().Sub(cut), gossip.LoneLimit*99/100)
						require.Len(t, answer.Absent, 1)
						require.Equal(t, home.Name, answer.Absent[0].Site)
						require.EqualValues(t, 1, answer.Absent[0].Silent.Hosts)
					}
				})
				r.at = nil
				if s.Run(restartAfter); restartAfter > 0 {
					s.Restart(home)
				}
				if restartAfter < gossip.LoneLimit {
					s.Run(gossip.LoneLimit)
				}
				s.Run(25 * time.Second)
				require.Empty(t, last.Missing, "a dead host flags the fleet for good")
				cut = 0
				end(r, home, other)
				s.Run(6 * time.Second)
				require.Empty(t, last.Missing)
				require.Empty(t, last.Absent)
			})
		}
	}
}

func TestManyDeadHostsAreAllCountedInAShortList(t *testing.T) {
	s := New(Config{Seed: 1, Fleet: topologytest.Reference(1, 14)})
	for _, site := range s.Sites {
		s.newRack(site.Name, 1, site).at = nil
	}
	var last Answer
	s.keepAsking(s.Sites[0], func(answer Answer) { last = answer })
	s.Run(gossip.LoneLimit + 10*time.Second)
	require.Empty(t, last.Missing)
	require.Len(t, last.Absent, 9)
	require.Empty(t, last.Absent[0].Site)
	require.EqualValues(t, 6, last.Absent[0].Silent.Hosts)
	require.Equal(t, last.Absent[1].Site+"0", last.Absent[1].Silent.Host)
}

func TestHostsThatMoveToAnotherRegionWithoutAWordStopFlaggingTheirSite(t *testing.T) {
	for _, restart := range []bool{false, true} {
		s := New(Config{Seed: 1, Fleet: topologytest.Reference(2, 3)})
		moving, cut := s.newRack("moving", 5, s.Sites[0]), s.newRack("cut", 5, s.Sites[1])
		var last Answer
		s.keepAsking(s.Sites[2], func(answer Answer) { last = answer })
		s.Run(10 * time.Second)
		if moving.at, cut.at = s.Sites[4], nil; restart {
			s.Restart(s.Sites[0])
		}
		s.Run(45 * time.Second)
		require.Len(t, last.Missing, 1)
		require.Equal(t, s.Sites[1].Name, last.Missing[0].Site)
		require.Empty(t, last.Absent)
	}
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
				s.keepAsking(other, func(answer Answer) { last = answer })
				s.Run(10 * time.Second)
				require.Len(t, last.Rows, r.size)
				c.events(s, r, home, other)
				s.Run(40 * time.Second)
				require.Equal(t, c.flagged, len(last.Missing) > 0)
			})
		}
	}
}
