package searchsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/table"
	"example.com/kestrel/internal/wire/searchwire"
)

// rack is some hosts that report to any site, or to none.
type rack struct {
	*Sim
	name string
	size int
	at   *Site
	// A rack with a sender numbers its calls as the library does. sent has the last that each site was sent.
	sender, serial uint64
	sent           map[*Site]uint64
}

func (s *Sim) newRack(name string, size int, at *Site) *rack {
	r := &rack{Sim: s, name: name, size: size, at: at, sent: map[*Site]uint64{}}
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
	call := r.nextCall()
	for i := range r.size {
		reports = append(reports, gossip.Report{Row: table.Row{ID: fmt.Sprint(r.name, i)}, Last: last, Call: call})
	}
	node := r.at.Node
	r.step(r.at, func(now clock.Time) { must(node.Report(reports, node.Epoch(), node.Reading(now), now)) })
}

func (r *rack) nextCall() (call gossip.Call) {
	if r.sender == 0 {
		return call
	}
	r.serial++
	r.sent[r.at], call.Order = r.serial, gossip.Order{Sender: r.sender, Serial: r.serial}
	for _, site := range r.Sites {
		if site != r.at && r.sent[site] > 0 {
			call.SerialElsewhere, call.OtherSites = max(call.SerialElsewhere, r.sent[site]), append(call.OtherSites, site.Name)
		}
	}
	return call
}

// reboot restarts a node with the outbox that a disk holds.
func (s *Sim) reboot(site *Site, saved *searchwire.Outbox) {
	s.Restart(site)
	site.kestrel().Remember(saved)
}

func (s *Sim) forgetSilent(site *Site) {
	s.step(site, func(now clock.Time) { must(site.kestrel().ForgetSilent(now)) })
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

func TestAHostThatIsCutOffAloneFlagsAnswersForAsLongAsThatLasts(t *testing.T) {
	for name, end := range map[string]func(r *rack, home, other *Site){
		"it returns":           func(r *rack, home, _ *Site) { r.at = home },
		"it returns next door": func(r *rack, _, other *Site) { r.at = other },
		"it retires":           func(r *rack, home, _ *Site) { r.at = home; r.retire() },
		"it is declared gone":  func(r *rack, home, _ *Site) { r.forgetSilent(home) },
	} {
		for _, restartAfter := range []time.Duration{0, 10 * time.Second, 6 * time.Minute} {
			t.Run(fmt.Sprint(name, " ", restartAfter), func(t *testing.T) {
				s := New(Config{Seed: 1, Fleet: topologytest.Reference(2, 3)})
				home, other := s.Sites[0], s.Sites[1]
				r := s.newRack("cut", 1, home)
				s.newRack("sound", 4, home)
				s.Run(10 * time.Second)
				var last Answer
				cut := true
				s.keepAsking(s.Sites[3], func(answer Answer) {
					if last = answer; cut && len(answer.Rows) < 5 {
						require.NotEmpty(t, answer.Missing)
					}
				})
				r.at = nil
				if s.Run(restartAfter); restartAfter > 0 {
					s.Restart(home)
				}
				s.Run(6 * time.Minute)
				require.Equal(t, []string{"r0/r0-s0 LOST_HOSTS"}, missing(last))
				require.EqualValues(t, 1, last.Missing[0].Silent.Hosts)
				cut = false
				end(r, home, other)
				// The site stays flagged while an answer may go by a batch of the other from before the host came.
				if s.Run(6 * time.Second); r.at == other {
					s.Run(handover.Covered)
				}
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
	s.Run(gossip.SilenceLimit + 10*time.Second)
	require.Len(t, last.Missing, 9)
	require.Empty(t, last.Missing[0].Site)
	require.EqualValues(t, 6, last.Missing[0].Silent.Hosts)
	require.Equal(t, last.Missing[1].Site+"0", last.Missing[1].Silent.Host)
}

func TestADeadHostFlagsOnlyAnswersThatItCouldHaveChanged(t *testing.T) {
	s := New(Config{Seed: 1, Fleet: topologytest.Reference(1, 3)})
	s.newRack("dead", 1, s.Sites[0]).at = nil
	s.newRack("sound", 4, s.Sites[0])
	s.Run(gossip.SilenceLimit + 5*time.Second)
	for request, flagged := range map[*kestrelv1.SearchRequest]bool{
		{}: true, {Limit: 5}: true, {Limit: 4, OrderBy: "cpu"}: true, {Limit: 4}: false, {Sites: []string{"r0-s1"}}: false,
	} {
		answer := s.await(t, "r0-s2", request)
		require.Equal(t, flagged, len(answer.Missing) > 0, request)
		require.Equal(t, !flagged && answer.LimitReached, len(answer.Absent) > 0, request)
	}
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

func TestHostsThatRetireInAnotherShardWhileTheirNodeIsDownAreNotAwaited(t *testing.T) {
	s := New(Config{Seed: 1, Fleet: topologytest.Reference(2, 3)})
	r := s.newRack("host", 5, s.Sites[0])
	s.Run(10 * time.Second)
	s.Kill(s.Sites[0])
	r.at = s.Sites[4]
	s.Run(10 * time.Second)
	r.retire()
	s.Restart(s.Sites[0])
	s.Run(time.Minute)
	require.Empty(t, missing(s.await(t, "r0-s1", &kestrelv1.SearchRequest{})))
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
		"they retired while it was cut off, and it restarted": {events: func(s *Sim, r *rack, home, _ *Site) {
			home.Side = 1
			r.retire()
			s.Run(10 * time.Second)
			s.reboot(home, home.kestrel().Outbox())
			home.Side = 0
		}},
		"they retired elsewhere while it was cut off": {events: func(s *Sim, r *rack, home, other *Site) {
			home.Side, r.at = 1, other
			s.Run(8 * time.Second)
			r.retire()
			s.Run(20 * time.Second)
			home.Side = 0
		}},
		"they retired elsewhere while it was down, and its disk is newer than the members": {events: func(s *Sim, r *rack, home, other *Site) {
			home.Side = 1
			s.newRack("guest", 1, home)
			s.Run(3 * time.Second)
			saved := home.kestrel().Outbox()
			s.Kill(home)
			r.at = other
			s.Run(6 * time.Second)
			r.retire()
			s.Run(4 * time.Second)
			s.reboot(home, saved)
			home.Side = 0
		}},
		"they retired, and it came back with an old disk": {events: func(s *Sim, r *rack, home, _ *Site) {
			old := home.kestrel().Outbox()
			r.retire()
			s.Run(5 * time.Second)
			s.reboot(home, old)
		}},
		"they joined while it was cut off, were cut, and it restarted": {flagged: true, events: func(s *Sim, r *rack, home, _ *Site) {
			r.retire()
			s.Run(5 * time.Second)
			home.Side, r.at = 1, home
			s.Run(10 * time.Second)
			r.at = nil
			s.reboot(home, home.kestrel().Outbox())
			home.Side = 0
		}},
		"they came back from elsewhere while it was cut off, were cut, and it restarted": {flagged: true, events: func(s *Sim, r *rack, home, other *Site) {
			home.Side, r.at = 1, other
			s.Run(8 * time.Second)
			r.retire()
			r.at = home
			s.Run(3 * time.Second)
			r.at = nil
			s.Run(5 * time.Second)
			s.reboot(home, home.kestrel().Outbox())
			home.Side = 0
		}},
		"they were cut, and it ran long out of reach on an old disk": {flagged: true, events: func(s *Sim, r *rack, home, _ *Site) {
			r.retire()
			s.Run(5 * time.Second)
			old := home.kestrel().Outbox()
			r.at = home
			s.Run(5 * time.Second)
			home.Side, r.at = 1, nil
			s.reboot(home, old)
			s.newRack("guest", 50, home)
			s.Run(20 * time.Second)
			s.reboot(home, home.kestrel().Outbox())
			home.Side = 0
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

func TestHostsThatRetireAsSoonAsTheyAreFoundAtTheirStandInAreNotAwaited(t *testing.T) {
	for seed := range uint64(20) {
		s := New(Config{Seed: seed, Fleet: topologytest.Reference(2, 2)})
		home, other := s.Sites[0], s.Sites[1]
		s.Run(s.upTo(time.Second))
		r := s.newRack("host", 5, home)
		r.sender = 1
		s.Run(10*time.Second + s.upTo(time.Second))
		saved := home.kestrel().Outbox()
		s.Kill(home)
		r.at = other
		found := false
		for ; !found; s.Run(100 * time.Millisecond) {
			s.Ask(s.Sites[2], &kestrelv1.SearchRequest{Sites: []string{other.Name}}, func(a Answer) { found = found || a.Count == r.size })
		}
		r.retire()
		s.Run(4 * time.Second)
		s.reboot(home, saved)
		s.Run(30 * time.Second)
		require.Empty(t, missing(s.await(t, other.Name, &kestrelv1.SearchRequest{})), seed)
	}
}

func TestANodeWithANewDiskIsFlaggedUntilItReachesItsCell(t *testing.T) {
	fleet := topologytest.Reference(1, 7)
	fleet.Search.Groups, fleet.Search.Members = 1, 2
	s := New(Config{Seed: 1, Fleet: fleet})
	// Two stand-ins are cut off together, so that the group still has a member on their side.
	team := s.Sites[0].kestrel().Layout().Own.Groups[0]
	others := slices.DeleteFunc(slices.Clone(s.Sites), func(site *Site) bool { return !slices.Contains(team.Candidates[team.Size:], site.Name) })
	home, request := others[0], &kestrelv1.SearchRequest{Sites: []string{others[0].Name}}
	r := s.newRack("host", 5, home)
	s.Run(10 * time.Second)
	r.at = nil
	split(1, others[:2])
	s.Restart(home)
	s.Run(40 * time.Second)
	require.Equal(t, []string{"r0/" + home.Name + " PARTIAL"}, missing(s.await(t, home.Name, request)))
	split(0, s.Sites)
	s.Run(20 * time.Second)
	require.Equal(t, []string{"r0/" + home.Name + " LOST_HOSTS"}, missing(s.await(t, home.Name, request)))
}
