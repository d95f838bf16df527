package drill

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"

	"example.com/kestrel/internal/core/search/groups"
	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/searchcheck"
	"example.com/kestrel/internal/lab/searchload"
)

const floodFactor = 10

func withSearch(o *Options) {
	o.Sites = []int{6}
	o.Workload.Records, o.Workload.Writes, o.Workload.Hosts, o.Workload.Queries = 900, 90, 1800, 100
}

var searchScenarios = []Scenario{
	searchScenario("search-flapping", "Half the hosts cross a range's edge every second: none is hidden", func(d *Drill) {
		fault := d.begin(check.Fault{Name: "half the hosts flap"})
		d.setWeather(d.all(), searchload.Weather{Mood: searchcheck.Flapping})
		fault.last(longPause)
		detail := d.result.SearchDetail
		detail.FlappingTraffic = math.Round(100*d.countSearch().BytesPerSecond/detail.Counters.BytesPerSecond) / 100
		if detail.FlappingTraffic > 2 {
			d.expect(fmt.Errorf("flapping took %v times the calm traffic", detail.FlappingTraffic))
		}
		d.setWeather(d.all(), searchload.Weather{})
		fault.end()
	}),
	searchScenario("search-surge", "All the hosts of a region move into one range at once, and back", func(d *Drill) {
		fault := d.begin(check.Fault{Name: "the hosts of r0 surge"})
		d.setWeather(d.region(0), searchload.Weather{Mood: searchcheck.Surging})
		fault.last(longPause)
		d.setWeather(d.region(0), searchload.Weather{})
		d.sleep(shortFault)
		fault.end()
	}),
	searchScenario("search-placement", "Tools spread, choose and add up while hosts flap, die and return, and a timekeeper dies", func(d *Drill) {
		keeper := d.numbers(slices.Concat(d.searchLayout().Timekeepers, d.searchLayout().Relays)[0])
		fault := d.begin(check.Fault{Name: "hosts flap, and in r0 they and a timekeeper die and return", Excused: keeper})
		d.setWeather(d.all(), searchload.Weather{Placing: true, Mood: searchcheck.Flapping})
		d.sleep(shortFault)
		d.setWeather(d.region(0), searchload.Weather{Placing: true, Mood: searchcheck.Dying})
		d.killNodes(keeper)
		fault.last(longPause)
		d.startNodes(keeper)
		d.setWeather(d.all(), searchload.Weather{Placing: true})
		d.sleep(shortFault)
		fault.end()
	}),
	searchScenario("search-flood", "Ten times the queries: no lease may move", func(d *Drill) {
		fault := d.begin(check.Fault{Name: "a flood of queries"})
		d.setWeather(d.all(), searchload.Weather{Flood: floodFactor})
		fault.last(longPause)
		d.setWeather(d.all(), searchload.Weather{})
		fault.end()
	}),
	searchScenario("search-members-die", "Every member of a group and its porters die, and come back empty", func(d *Drill) {
		shard := d.searchLayout().Own
		victims := d.numbers(slices.Concat(shard.Groups[0].Usual(), shard.Porters.Usual())...)
		// They are most of the region, so a controller may lose every node that it knows of.
		fault := d.begin(check.Fault{Name: "the members of a group of r0 and its porters die", Excused: victims})
		d.killNodes(victims)
		fault.last(longPause)
		d.startNodes(victims)
		d.sleep(shortFault)
		fault.end()
	}),
	searchScenario("search-pauses", "Two members and a relay, then hosts and askers, freeze for 10 s", func(d *Drill) {
		search := d.searchLayout()
		members := search.Own.Groups[0].Candidates
		victims := d.numbers(members[0], members[min(1, len(members)-1)], search.Relays[0])
		fault := d.begin(check.Fault{Name: "two members and a relay of r0 freeze"})
		d.pauseNodes(victims)
		fault.last(longPause)
		d.resumeNodes(victims)
		fault.end()
		d.sleep(shortFault)
		fault = d.begin(check.Fault{Name: "the hosts and askers of r1 freeze"})
		d.signalSearchers(d.region(1), syscall.SIGSTOP)
		fault.last(longPause)
		d.signalSearchers(d.region(1), syscall.SIGCONT)
		d.sleep(shortFault)
		fault.end()
	}),
	needingNetwork(searchScenario("search-split", "A region splits in two, and each half gossips alone", func(d *Drill) {
		region := d.region(0)
		fault := d.begin(check.Fault{Name: "r0 splits in two", Excused: region})
		for _, a := range region[:len(region)/2] {
			for _, b := range region[len(region)/2:] {
				d.must(d.network.CutSites(d.address(a), d.address(b)))
			}
		}
		fault.last(longPause)
		d.heal()
		d.sleep(shortFault)
		fault.end()
	})),
}

func searchScenario(name, summary string, play func(*Drill)) Scenario {
	return Scenario{Name: name, Summary: summary, Tune: withSearch, Play: func(d *Drill) {
		if d.Workload.Hosts == 0 || d.Workload.Queries == 0 {
			d.abort(errors.New("this drill needs hosts and queries"))
		} else {
			play(d)
		}
	}}
}

func needingNetwork(s Scenario) Scenario {
	s.NeedsNetwork = true
	return s
}

// searchLayout says which nodes of the first region serve search.
func (l *layout) searchLayout() *groups.Layout { return groups.NewLayout(l.topology, l.fleet[0].Name) }

func (l *layout) numbers(names ...string) (found sites) {
	for _, name := range names {
		if !slices.Contains(found, l.number[name]) {
			found = append(found, l.number[name])
		}
	}
	return found
}
