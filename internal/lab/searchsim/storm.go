package searchsim

import (
	"slices"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/search/groups"
	"example.com/kestrel/internal/lab/searchcheck"
	"example.com/kestrel/internal/shared/clock"
)

// Storm injects a random fault every second or two for a while. The faults overlap. Then it heals
// everything and lets the last pause end.
func (s *Sim) Storm(duration time.Duration) {
	faults := []func(*Site){
		func(site *Site) { s.Pause(site, s.upTo(2*time.Second)) },
		func(site *Site) { s.Pause(site, longestDelay) },
		func(site *Site) { s.PauseClient(site, s.upTo(longestDelay)) },
		s.Restart, s.crash, s.killMembers, s.split, s.darken, s.changeMood, s.changeWeather, s.changeGroups,
		s.starve, s.holdAwhile,
	}
	calm := s.Fleet
	for end := s.now + duration; s.now < end; s.Run(s.upTo(3 * time.Second)) {
		faults[s.random.IntN(len(faults))](s.Sites[s.random.IntN(len(s.Sites))])
	}
	s.spread(calm)
	s.Run(longestDelay)
	s.Weather = Weather{}
}

// awhile undoes a fault after up to ten seconds.
func (s *Sim) awhile(undo func()) { s.after(s.upTo(longestDelay), nil, undo) }

func (s *Sim) crash(site *Site) {
	s.Kill(site)
	s.awhile(func() { s.Restart(site) })
}

// fleetMembers is the default size of a group.
const fleetMembers = 3

// killMembers kills some or all of the members of a group of a site's shard, or of its porters.
func (s *Sim) killMembers(site *Site) {
	shard := groups.NewLayout(s.Fleet, site.Name).Own
	team := shard.Porters
	if i := s.random.IntN(len(shard.Groups) + 1); i < len(shard.Groups) {
		team = shard.Groups[i].Team
	}
	for _, name := range team.Candidates[:min(len(team.Candidates), 1+s.random.IntN(fleetMembers))] {
		s.crash(s.byName[name])
	}
}

func (s *Sim) cutOff(site *Site, share float64) {
	s.OneWay = s.random.IntN(3) == 0
	side := s.random.IntN(2)*2 - 1
	cut := slices.DeleteFunc(slices.Clone(s.Sites), func(other *Site) bool {
		return other.Region != site.Region || s.random.Float64() >= share
	})
	for _, other := range cut {
		other.Side = side
	}
	s.awhile(func() {
		for _, other := range cut {
			other.Side = 0
		}
	})
}

func (s *Sim) split(site *Site)  { s.cutOff(site, .5) }
func (s *Sim) darken(site *Site) { s.cutOff(site, 1) }

func (s *Sim) changeMood(site *Site) {
	mood := searchcheck.Mood(s.random.IntN(3))
	for _, other := range s.Sites {
		if other.Region == site.Region {
			other.Mood = mood
		}
	}
}

func (s *Sim) changeWeather(*Site) {
	s.Lost, s.Doubled, s.Late = .2*s.random.Float64(), .1*s.random.Float64(), .2*s.random.Float64()
	s.awhile(func() { s.Lost, s.Doubled, s.Late = 0, 0, 0 })
}

func (s *Sim) starve(*Site) {
	s.Lag = s.upTo(time.Second)
	s.awhile(func() { s.Lag = 0 })
}

// holdAwhile extends no hold of a site's only host, which after a longer silence counts as off.
func (s *Sim) holdAwhile(site *Site) {
	if site.index+len(s.Sites) < s.Hosts || s.now > site.inlet.pausedUntil+2*time.Second {
		s.HoldReports(site, s.upTo(longestDelay))
	}
}

// changeGroups moves an edge and resizes the groups and the shards, as an operator might.
func (s *Sim) changeGroups(*Site) {
	fleet := topology.New(s.Fleet.Regions)
	fleet.Search = topology.Search{}.WithDefaults()
	fleet.Search.Attributes[0].Edges[1] = []string{"40%", "50%", "60%"}[s.random.IntN(3)]
	fleet.Search.SitesPerShard = []int{3, 5, 100}[s.random.IntN(3)]
	fleet.Search.Groups = []int{0, 4, 7}[s.random.IntN(3)]
	s.spread(fleet)
}

// spread tells each node of a topology at a time of its own.
func (s *Sim) spread(fleet *topology.Topology) {
	s.Fleet = fleet
	for _, site := range s.Sites {
		s.after(s.upTo(2*time.Second), &site.server, func() {
			s.step(site, func(now clock.Time) { site.Node.SetTopology(s.Fleet, now) })
		})
	}
}
