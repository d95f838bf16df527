package searchsim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/wire/hostwire"
	"example.com/kestrel/internal/wire/searchwire"
)

// roaming is hosts that move, fall silent, retire and return, while nodes crash and cells are out of reach.
type roaming struct {
	*Sim
	racks []*rack
	// owed has the racks whose last word was not a retirement, and disks the outboxes of the nodes that are down.
	owed  map[*rack]bool
	disks map[*Site]*searchwire.Outbox
}

// forgotten names a host that is owed, and that no list or outbox would keep through a crash of every node.
func (w *roaming) forgotten() string {
	kept := map[uint64]bool{}
	for _, site := range w.Sites {
		outbox, listed := w.disks[site], map[uint64]bool{}
		if site.Node != nil {
			outbox = site.kestrel().Outbox()
		}
		for _, listing := range slices.Concat(w.listOf(site).Listings, outbox.Own) {
			listed[listing.Host] = !listing.Struck
		}
		for hash, live := range listed {
			kept[hash] = kept[hash] || live
		}
	}
	for _, r := range w.racks {
		if w.owed[r] && !kept[gossip.HashID(r.name+"0")] {
			return r.name
		}
	}
	return ""
}

func (s *Sim) listOf(site *Site) *hostwire.HostList {
	return s.cells[site.Region].query(&hostwire.HostsQuery{Home: site.Name})[0]
}

// hostsOn leaves out the receipts, which take the hashes just below the highest.
func (s *Sim) hostsOn(site *Site) []*hostwire.Listing {
	return slices.DeleteFunc(s.listOf(site).Listings, func(row *hostwire.Listing) bool {
		return row.Struck && row.Host != math.MaxUint64 && row.Host >= math.MaxUint64-1-math.MaxUint32
	})
}

func (w *roaming) act() {
	r, site := w.racks[w.random.IntN(len(w.racks))], w.Sites[w.random.IntN(len(w.Sites))]
	switch action := w.random.IntN(12); {
	case action < 4 && site.Node != nil:
		r.at, w.owed[r] = site, true
		r.tell(false)
	case action == 4:
		r.at = nil
	case action == 5 && r.at != nil:
		r.retire()
		w.owed[r] = false
		if r.sender != 0 && w.random.IntN(2) == 0 {
			r.sender, r.serial, r.sent = r.sender+1, 0, map[*Site]uint64{}
		}
	case action == 6 && site.Node != nil:
		w.disks[site] = site.kestrel().Outbox()
		for _, r := range w.racks {
			if r.at == site {
				r.at = nil
			}
		}
		w.Kill(site)
		w.awhile(func() { w.reboot(site, w.disks[site]) })
	case action == 7:
		site.Side = 1
		w.awhile(func() { site.Side = 0 })
	case action == 8:
		w.CellsDown[site.Region] = true
		w.awhile(func() { w.CellsDown[site.Region] = false })
	case action == 9 && w.random.IntN(3) == 0:
		w.changeWeather(site)
	}
}

// roam returns the first host that is forgotten, if any.
func roam(config Config) (*roaming, string) {
	config.Fleet = topologytest.Reference(2, 2)
	w := &roaming{Sim: New(config), owed: map[*rack]bool{}, disks: map[*Site]*searchwire.Outbox{}}
	for i := range 4 {
		w.racks = append(w.racks, w.newRack(fmt.Sprint("rack", i, "-"), 1, nil))
		w.racks[i].sender = uint64(i%2) << 32
	}
	for w.now < 3*time.Minute {
		w.act()
		for range w.random.IntN(12) {
			w.Run(100 * time.Millisecond)
			if name := w.forgotten(); name != "" {
				return w, fmt.Sprintf("%s at %v", name, w.now)
			}
		}
	}
	return w, ""
}

func TestRoamingHostsAreNeverForgottenAndEndOnOneList(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+4**seeds; seed++ {
		w, forgotten := roam(Config{Seed: seed})
		require.Empty(t, forgotten, "go test ./internal/lab/searchsim -run Roaming -seed %d -seeds 1", seed)
		w.Run(2 * longestDelay)
		for i, r := range w.racks {
			r.at = w.Sites[i]
		}
		w.Run(6 * time.Minute)
		require.Empty(t, missing(w.await(t, "r0-s0", &kestrelv1.SearchRequest{})), seed)
		for _, site := range w.Sites {
			require.Len(t, slices.DeleteFunc(w.listOf(site).Listings, (*hostwire.Listing).GetStruck), 1, seed)
		}
	}
}

func TestRoamingShowsPlantedBugs(t *testing.T) {
	for name, plant := range map[string]func(s *Sim, errand *gossip.Errand){
		"a strike goes by no revision": func(s *Sim, errand *gossip.Errand) {
			for _, strike := range errand.Amend.GetStrike() {
				for _, listing := range s.listOf(s.Site(errand.Home)).Listings {
					if listing.Host == strike.Host {
						strike.Revision = listing.Revision
					}
				}
			}
		},
		"a return is not written": func(s *Sim, errand *gossip.Errand) {
			if errand.Amend != nil {
				errand.Amend.Enrol = slices.DeleteFunc(errand.Amend.Enrol, func(enrolled *hostwire.Listing) bool {
					return slices.ContainsFunc(s.listOf(s.Site(errand.Home)).Listings, func(l *hostwire.Listing) bool { return l.Host == enrolled.Host && !l.Struck })
				})
			}
		},
	} {
		found := false
		for seed := uint64(0); seed < 200 && !found; seed++ {
			_, forgotten := roam(Config{Seed: seed, TamperErrand: plant})
			if found = forgotten != ""; found {
				t.Logf("%s: seed %d", name, seed)
			}
		}
		require.True(t, found, name)
	}
}

func TestTheInventoryCostsAFewCallsAtAColdStartAndNoneInTheCalm(t *testing.T) {
	s := New(Config{Seed: 1, Fleet: topologytest.Reference(5, *coldSites)})
	var racks []*rack
	for i, site := range s.Sites {
		// Five reporters for each site, which start within a second.
		for j := range 5 {
			r := s.newRack(fmt.Sprint(site.Name, "-", j, "-"), 10, nil)
			r.sender, racks = uint64(5*i+j+1), append(racks, r)
			s.after(s.upTo(time.Second), nil, func() { r.at = site })
		}
	}
	calls := func(duration time.Duration) float64 {
		s.Errands = 0
		s.Run(duration)
		return float64(s.Errands) / float64(len(s.Sites))
	}
	founding := calls(10 * time.Second)
	require.Zero(t, calls(30*time.Second))
	for _, site := range s.Sites {
		s.after(s.upTo(time.Second), nil, func() { s.reboot(site, site.kestrel().Outbox()) })
	}
	restart := calls(15 * time.Second)
	require.Zero(t, calls(30*time.Second))
	t.Logf("%d hosts; calls for each site: %.1f as the fleet is founded, %.1f as it restarts", 10*len(racks), founding, restart)
	require.Less(t, max(founding, restart), 5.)
	require.Empty(t, missing(s.await(t, "r0-s0", &kestrelv1.SearchRequest{Count: true, Regions: []string{"r0"}})))
}

func TestReportsAndQueriesGoOnWithoutTheCellsAndHideNoNewHost(t *testing.T) {
	s := New(Config{Seed: 1, Fleet: topologytest.Reference(1, 3)})
	s.Run(10 * time.Second)
	s.CellsDown["r0"] = true
	home, r := s.Sites[0], s.newRack("host", 5, s.Sites[0])
	s.Run(5 * time.Second)
	answer := s.await(t, "r0-s1", &kestrelv1.SearchRequest{})
	require.Len(t, answer.Rows, r.size)
	require.Empty(t, answer.Missing)
	r.at = nil
	r.neverHidden(t, s.Sites[1], 20*time.Second)
	s.reboot(home, home.kestrel().Outbox())
	r.neverHidden(t, s.Sites[1], 20*time.Second)
	s.CellsDown["r0"] = false
	r.neverHidden(t, s.Sites[1], 20*time.Second)
	require.Len(t, s.hostsOn(home), r.size)
	require.Empty(t, home.kestrel().Outbox().Own)
}
