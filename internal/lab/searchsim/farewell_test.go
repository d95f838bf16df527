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

func TestARetirementAtAStandInReachesTheHostsOwnSiteAndHidesNoLaterReturn(t *testing.T) {
	// visit sends hosts that have just reported at home to retire at once, and brings them back as soon, to be cut off.
	visit := func(r *rack, home, other *Site, sender uint64) {
		r.tell(false)
		home.Side, r.at = 1, other
		r.retire()
		if r.at = home; sender != r.sender {
			r.sender, r.serial, r.sent = sender, 0, map[*Site]uint64{}
		}
		r.tell(false)
		r.at = nil
	}
	crashAfterVisit := func(sender uint64) func(s *Sim, r *rack, home, other *Site) {
		return func(s *Sim, r *rack, home, other *Site) {
			visit(r, home, other, sender)
			s.reboot(home, home.kestrel().Outbox())
			home.Side = 0
		}
	}
	for name, c := range map[string]struct {
		events  func(s *Sim, r *rack, home, other *Site)
		flagged bool
	}{
		"their last word was their first there": {events: func(s *Sim, r *rack, home, other *Site) {
			saved := home.kestrel().Outbox()
			s.Kill(home)
			r.at = other
			r.retire()
			s.Run(10 * time.Minute)
			s.reboot(home, saved)
		}},
		"their node ran on": {events: func(_ *Sim, r *rack, _, other *Site) {
			r.at = other
			r.retire()
		}},
		"every node restarted": {events: func(s *Sim, r *rack, home, other *Site) {
			saved := home.kestrel().Outbox()
			s.Kill(home)
			r.at = other
			s.Run(10 * time.Second)
			r.retire()
			s.Run(2 * time.Second)
			for _, site := range s.Sites[1:] {
				s.reboot(site, site.kestrel().Outbox())
			}
			s.reboot(home, saved)
		}},
		"they came back": {flagged: true, events: func(_ *Sim, r *rack, home, other *Site) {
			visit(r, home, other, r.sender)
			home.Side = 0
		}},
		"they came back, and their node crashed":                   {flagged: true, events: crashAfterVisit(1)},
		"they came back with a new sender, and their node crashed": {flagged: true, events: crashAfterVisit(2)},
		"they came back, and their node got an old disk": {flagged: true, events: func(s *Sim, r *rack, home, other *Site) {
			old := home.kestrel().Outbox()
			s.Severed = func(from, to *Site) bool { return from == other && to == home }
			visit(r, home, other, r.sender)
			home.Side = 0
			s.Run(5 * time.Second)
			s.Severed = func(from, to *Site) bool { return from != other && to == home }
			s.reboot(home, old)
			s.Run(4 * time.Second)
			s.Severed = nil
		}},
	} {
		for _, standIn := range []int{1, 4} {
			t.Run(fmt.Sprint(name, " ", standIn), func(t *testing.T) {
				s := New(Config{Seed: 1, Fleet: topologytest.Reference(2, 3)})
				home, other := s.Sites[0], s.Sites[standIn]
				r := s.newRack("host", 5, home)
				r.sender = 1
				s.Run(20 * time.Second)
				c.events(s, r, home, other)
				s.Run(30 * time.Second)
				require.Equal(t, c.flagged, len(s.await(t, "r0-s2", &kestrelv1.SearchRequest{}).Missing) > 0)
				require.Empty(t, other.kestrel().Outbox().Others)
			})
		}
	}
}

// neverHidden fails if an answer of the next seconds lacks some of a rack's hosts and has no flag.
func (r *rack) neverHidden(t *testing.T, asker *Site, duration time.Duration) {
	for end := r.now + duration; r.now < end; r.Run(50 * time.Millisecond) {
		r.Ask(asker, &kestrelv1.SearchRequest{}, func(answer Answer) { require.True(t, answer.Count == r.size || len(answer.Missing) > 0) })
	}
}

func TestHostsThatWereCutOffAtAStandInAreNotHiddenAsTheyComeHome(t *testing.T) {
	for seed := range uint64(10) {
		s := New(Config{Seed: seed, Fleet: topologytest.Reference(1, 3)})
		r := s.newRack("host", 5, s.Sites[1])
		s.Run(10 * time.Second)
		r.at = nil
		s.Run(8*time.Second + s.upTo(time.Second))
		// Their own site's last batch still covers it, and the next is slow to come.
		s.Sites[0].Side, r.at = 1, s.Sites[0]
		r.tell(false)
		var words []gossip.Report
		for i := range r.size {
			words = append(words, gossip.Report{Row: table.Row{ID: fmt.Sprint(r.name, i)}, Last: true})
		}
		s.step(s.Sites[1], func(now clock.Time) { _ = s.Sites[1].Node.Report(words, 0, 0, now) })
		r.neverHidden(t, s.Sites[2], 5*time.Second)
	}
}

func TestAStandInsOldBatchDoesNotExcuseHostsThatCameHomeJustBeforeARestart(t *testing.T) {
	for seed := range uint64(10) {
		s := New(Config{Seed: seed, Fleet: topologytest.Reference(1, 3)})
		home := s.Sites[0]
		r := s.newRack("host", 5, s.Sites[1])
		s.Run(10*time.Second + s.upTo(time.Second))
		r.retire()
		r.at = home
		r.tell(false)
		r.at = nil
		s.reboot(home, home.kestrel().Outbox())
		s.Run(30 * time.Second)
		require.Equal(t, []string{"r0/r0-s0 LOST_HOSTS"}, missing(s.await(t, "r0-s2", &kestrelv1.SearchRequest{})), seed)
	}
}

func TestAFarewellOutlastsACrashOfTheSiteThatHasJustHeededIt(t *testing.T) {
	for seed := range uint64(10) {
		s := New(Config{Seed: seed, Fleet: topologytest.Reference(2, 3)})
		home := s.Sites[0]
		r := s.newRack("host", 5, home)
		r.sender = 1
		s.Run(20*time.Second + s.upTo(time.Second))
		saved := home.kestrel().Outbox()
		r.at = s.Sites[4]
		r.retire()
		s.Run(s.upTo(2 * time.Second))
		for _, site := range s.Sites[1:3] {
			s.Restart(site)
		}
		s.reboot(home, saved)
		s.Run(40 * time.Second)
		require.Empty(t, missing(s.await(t, "r0-s2", &kestrelv1.SearchRequest{})), seed)
	}
}
