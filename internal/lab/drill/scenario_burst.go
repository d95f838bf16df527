package drill

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/launch"
)

const (
	// By rebootAfter into a fault, cells must be able to lose the memory of one more voter.
	rebootAfter    = 7 * time.Second
	advicePatience = 10 * time.Second
)

// In these drills a second failure follows the loss of a region.
var burstScenarios = []Scenario{
	{
		Name:    "heirs-die",
		Summary: "A region goes dark, and the first heirs die as they take over",
		Demand:  someFailover,
		Play:    func(d *Drill) { d.loseFirstHeirs(func() {}) },
	},
	underHeavyLoad("burst-crash", "in mid-burst the first heirs die, and a voter of two cells crashes", func(d *Drill) {
		d.loseFirstHeirs(func() {
			d.killNodes(d.lastVoters())
			d.supervise(restartPause)
		})
	}),
	withFiveVoters(underHeavyLoad("burst-reboot", "in mid-burst the first heirs die, and a voter of two cells reboots; an operator does as the status says", func(d *Drill) {
		d.loseFirstHeirs(func() {
			rebooted := time.Now()
			d.rebootNodes(d.lastVoters())
			d.vouchAsAdvised()
			for i := range d.run.Faults {
				d.run.Faults[i].Stalled = time.Since(rebooted)
			}
		})
	})),
	underHeavyLoad("burst-reboot-of-six", "in mid-burst the first heirs die, and a new leader reboots: no operator is needed", func(d *Drill) {
		d.loseFirstHeirs(func() { d.rebootNodes(d.lastVoters()[:1]) })
	}),
	withFiveVoters(underHeavyLoad("dark-then-reboot", "after 7 s a voter of two cells reboots, and then a controller freezes: no operator is needed", func(d *Drill) {
		pair, err := d.lastVotersApart()
		if err != nil {
			d.abort(err)
			return
		}
		fault := d.begin(check.Fault{Name: "region r0 goes dark", Silenced: d.region(0)})
		restore := d.darken(0)
		// The pair is apart only until repair adds voters, so nothing may put the reboot off.
		d.sleep(rebootAfter - fault.age())
		d.rebootNodes(pair)
		heirs := d.workersOf(d.region(1))[0].Sites
		second := d.begin(check.Fault{Name: "some heirs freeze", Silenced: slices.Concat(d.region(0), heirs)})
		fault.followWith(second, heirs, func() {})
		restore()
		fault.end()
	})),
}

// withFiveVoters is for a scenario that shows what only a cluster of five voters meets.
func withFiveVoters(s Scenario) Scenario {
	tune := s.Tune
	s.Tune = func(o *Options) {
		tune(o)
		o.Settings.VoterSpread = topology.FiveVoters
	}
	return s
}

func underHeavyLoad(name, summary string, play func(*Drill)) Scenario {
	return Scenario{
		Name: name, Summary: "A region goes dark under a heavy load; " + summary, NeedsItsLoad: true, Demand: someFailover, Play: play,
		Tune: func(o *Options) {
			o.Sites, o.Settings.SitesPerCell = []int{6}, 3
			o.Workload.Records, o.Workload.Writes, o.Workload.SpareNode = 24_000, 1800, true
		},
	}
}

// lastVoters picks one of the three voters that each of two cells has without the first region: the
// likely new leader of one, and a follower of the other. Neither cell has a majority without its own.
func (l *layout) lastVoters() sites {
	return slices.Compact(sites{l.survivors(0)[0], l.survivors(1)[majority-1]})
}

func (l *layout) survivors(cell int) sites {
	return without(l.voters(l.cells[min(cell, len(l.cells)-1)]), l.region(0))
}

// lastVotersApart is like lastVoters, but picks two that vote in no cell together. Two reboots at once beside an absent
// voter need an operator.
func (l *layout) lastVotersApart() (sites, error) {
	for first := range 2 {
		leader := l.survivors(first)[0]
		for _, follower := range l.survivors(1 - first)[1:] {
			together := false
			for _, cell := range l.cells {
				together = together || len(without(sites{leader, follower}, l.voters(cell))) == 0
			}
			if !together {
				return sites{leader, follower}, nil
			}
		}
	}
	return nil, errors.New("the drill reboots a voter of each of two cells, and this layout has no such pair that shares no cell")
}

func (d *Drill) rebootNodes(set sites) {
	d.eachNode(set, (*launch.Site).Reboot)
	d.supervise(restartPause)
}

var vouchAdvice = regexp.MustCompile(`kestrel admin vouch (.+)`)

// vouchAsAdvised waits until the status asks for an operator's word, and gives it.
func (d *Drill) vouchAsAdvised() {
	var err error
	d.await(advicePatience, func() bool {
		err = d.administer(func(ctx context.Context, admin kestrelv1.AdminClient) error {
			status, err := admin.Status(ctx, &kestrelv1.StatusRequest{})
			advice := vouchAdvice.FindStringSubmatch(strings.Join(status.GetWarnings(), "\n"))
			if advice == nil {
				return errors.Join(errors.New("the status does not say why the cells have stopped"), err)
			}
			for site := range strings.FieldsSeq(advice[1]) {
				d.Progress("vouching for %s", site)
				_, refusal := admin.VouchSite(ctx, &kestrelv1.VouchSiteRequest{Site: site})
				err = errors.Join(err, refusal)
			}
			return err
		})
		return err == nil
	})
	d.expect(err)
}

// loseFirstHeirs darkens the first region, and at the first grant freezes its heirs and does more harm.
func (d *Drill) loseFirstHeirs(harm func()) {
	fault := d.begin(check.Fault{Name: "region r0 goes dark", Silenced: d.region(0)})
	restore := d.darken(0)
	first := -1
	d.await(pastDeadline, func() bool {
		first = slices.IndexFunc(fault.survivors, func(w *worker) bool { return w.latest.Load().Inherited > 0 })
		return first >= 0
	})
	if first < 0 {
		d.expect(errors.New("nobody inherited a record"))
	} else {
		heirs := fault.survivors[first].Sites
		second := d.begin(check.Fault{Name: "the first heirs die", Silenced: slices.Concat(d.region(0), heirs)})
		fault.followWith(second, heirs, harm)
	}
	restore()
	fault.end()
}

// followWith plays a second outage, in which some heirs of this one freeze, and their records must move again.
func (o outage) followWith(second outage, heirs sites, harm func()) {
	o.pauseControllers(heirs)
	harm()
	second.owed = o.owed
	second.awaitFailover()
	o.resumeControllers(heirs)
	// The dark region's records count once, from the first fault.
	second.fault().Silenced = heirs
	second.end()
}
