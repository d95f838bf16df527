package drill

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/kestrel/internal/lab/check"
)

const longestBlip = time.Second

var linkScenarios = []Scenario{
	cutOff("region-cut", "A region is cut off, but keeps running and writing", func(from, to int) bool { return from == 0 || to == 0 }),
	cutOff("region-deaf", "A region can send, but hears nothing", func(_, to int) bool { return to == 0 }),
	cutOff("region-mute", "A region can hear, but nothing that it sends arrives", func(from, _ int) bool { return from == 0 }),
	{
		Name:         "backbone-split",
		Summary:      "The backbone splits in two: each cell goes on where its majority is",
		NeedsNetwork: true,
		Tune:         fiveRegions,
		Demand:       someFailover,
		Play: func(d *Drill) {
			west := []int{0, d.Regions - 2}
			one := d.region(west...)
			other := without(d.all(), one)
			fault := d.begin(check.Fault{Name: "the backbone splits", Silenced: slices.Concat(d.outvoted(one, other), d.outvoted(other, one))})
			d.cutBetween(func(from, to int) bool { return slices.Contains(west, from) != slices.Contains(west, to) })
			fault.awaitFailover()
			d.heal()
			fault.end()
		},
	},
	{
		Name:         "link-cut",
		Summary:      "One link between regions fails, first one way and then both: nothing may move",
		NeedsNetwork: true,
		Play: func(d *Drill) {
			for _, both := range []bool{false, true} {
				fault := d.begin(check.Fault{Name: map[bool]string{false: "r1 does not hear r0", true: "r0 and r1 are cut apart"}[both]})
				d.cutBetween(func(from, to int) bool { return from == 0 && to == 1 || both && from == 1 && to == 0 })
				fault.last(shortFault)
				d.heal()
				fault.end()
				d.settle()
			}
		},
	},
	{
		Name:         "flapping",
		Summary:      "A region's links come and go, for times on both sides of the TTL",
		NeedsNetwork: true,
		Play: func(d *Drill) {
			const longestFlap = 3 * time.Second
			random := rand.New(rand.NewPCG(d.Seed, 0))
			fault := d.begin(check.Fault{Name: "the links of r0 flap", Excused: d.region(0)})
			for fault.age() < cmp.Or(d.FaultFor, pastDeadline) && d.ctx.Err() == nil {
				d.must(d.network.Darken(0))
				d.sleep(time.Duration(random.Int64N(int64(longestFlap))))
				d.heal()
				d.sleep(time.Duration(random.Int64N(int64(longestFlap / 2))))
			}
			fault.end()
		},
	},
	{
		Name:         "no-majority",
		Summary:      "Every region is alone: acquires fail within 15 s, and nobody is evicted afterwards",
		NeedsNetwork: true,
		Tune:         func(o *Options) { o.Workload.Creates = 20 },
		Play: func(d *Drill) {
			d.cutBetween(func(int, int) bool { return true })
			fault := d.begin(check.Fault{Name: "every region is alone", NoMajority: true})
			fault.last(pastDeadline + time.Second)
			fault.end()
			d.heal()
		},
		Demand: func(s *check.Summary) error {
			if s.AcquiresRefused.Count() == 0 {
				return errors.New("no acquire failed while there was no majority")
			}
			return nil
		},
	},
	{
		Name:         "blips",
		Summary:      "Loss, jitter and outages of up to 1 s: nothing may move",
		NeedsNetwork: true,
		Tune:         func(o *Options) { o.Loss, o.Jitter = 0.01, 20*time.Millisecond },
		Play: func(d *Drill) {
			random := rand.New(rand.NewPCG(d.Seed, 0))
			fault := d.begin(check.Fault{Name: "blips"})
			for fault.age() < cmp.Or(d.FaultFor, 20*time.Second) && d.ctx.Err() == nil {
				d.blip(random)
				d.sleep(longestBlip + time.Duration(random.Int64N(int64(2*longestBlip))))
			}
			fault.end()
		},
	},
}

// cutOff cuts links so that the first region cannot exchange messages with any other.
func cutOff(name, summary string, cut func(from, to int) bool) Scenario {
	return Scenario{
		Name: name, Summary: summary, NeedsNetwork: true, Demand: someFailover,
		Play: func(d *Drill) {
			fault := d.begin(check.Fault{Name: "region r0 is cut off", Silenced: d.region(0)})
			d.cutBetween(cut)
			fault.awaitFailover()
			d.heal()
			fault.end()
		},
	}
}

// blip takes a region, a link, a site or a leader away for a moment. Every other one is as long
// as a blip may be.
func (d *Drill) blip(random *rand.Rand) {
	length := min(longestBlip, time.Duration(random.Int64N(int64(2*longestBlip))))
	region := random.IntN(d.Regions)
	site := d.voters(d.cells[random.IntN(len(d.cells))])[:1]
	var what string
	switch random.IntN(4) {
	case 0:
		what = "region " + d.regionName(region) + " is cut off"
		d.must(d.network.Darken(region))
	case 1:
		other := (region + 1 + random.IntN(d.Regions-1)) % d.Regions
		what = d.regionName(region) + " and " + d.regionName(other) + " are cut apart"
		d.must(d.network.CutRegions(region, other))
	case 2:
		what = "site " + d.siteName(site) + " is cut off"
		d.must(d.network.IsolateSite(d.address(site[0])))
	default:
		what = "node " + d.siteName(site) + " is paused"
		d.pauseNodes(site)
	}
	d.sleep(length)
	d.heal()
	d.resumeNodes(site)
	d.Progress("blip of %v: %s", length.Round(time.Millisecond), what)
}
