package drill

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/testnet"
)

const (
	// Other sites may notice a bad one for slowGrace. They are then watched for slowSpell, by when any permit has run out.
	slowGrace = 3 * time.Second
	slowSpell = 11 * time.Second
	// slowRest lets a site be well again before the next has its turn.
	slowRest = 6 * time.Second
	// A stuttering node stops for stutterPause, and then runs for stutterRun.
	stutterPause, stutterRun = 500 * time.Millisecond, 600 * time.Millisecond
	// famishedCPU is a fraction of what even a node with no role needs.
	famishedCPU = 0.003
	lateBy      = 400 * time.Millisecond
)

// In these drills one site after another does badly, and no other may notice for long.
var slowScenarios = []Scenario{
	badLinks("slow-sites", "has a link that adds 700 ms each way", testnet.Impairment{Delay: 700 * time.Millisecond}),
	badLinks("narrow-sites", "has a link of 1 Mbit/s", testnet.Impairment{Bandwidth: testnet.Mbit}),
	badLinks("lossy-sites", "loses 30% of its packets", testnet.Impairment{Loss: 0.3}),
	confined(eachRole("starved-sites", "gets 0.3% of a core", func(d *Drill, victim sites, length time.Duration) {
		d.setCPU(victim, famishedCPU)
		d.sleep(length)
		d.setCPU(victim, d.SiteLimits.CPU)
	})),
	eachRole("stuttering-sites", "stops for 0.5 s in every 1.1", func(d *Drill, victim sites, length time.Duration) {
		for range length/(stutterPause+stutterRun) + 1 {
			d.pauseNodes(victim)
			d.sleep(stutterPause)
			d.resumeNodes(victim)
			d.sleep(stutterRun)
		}
	}),
	{
		Name: "late-answers", Summary: "Every answer between regions is 400 ms late: the nodes may send no more for that", HasTargets: true, NeedsNetwork: true,
		Tune: withEveryRole,
		Play: answerLate,
	},
}

func withEveryRole(o *Options) {
	o.Sites, o.Calm = []int{9, 3}, slowSpell
	o.Workload.Writes, o.Workload.Hosts, o.Workload.Queries = 500, 300, 15
}

// delayAnswers adds to every round trip between regions.
func (d *Drill) delayAnswers(by time.Duration) {
	late := d.roundTrips()
	for from, row := range late {
		for to := range row {
			if from != to {
				row[to] += by
			}
		}
	}
	d.must(d.network.SetRoundTrips(late))
}

func answerLate(d *Drill) {
	calm := d.messageRate()
	fault := d.begin(check.Fault{Name: "every answer is late"})
	d.delayAnswers(lateBy)
	from := history.Now()
	rate := d.messageRate()
	d.spells = append(d.spells, spell{name: fault.fault().Name, from: from, to: history.Now(), messages: rate / calm})
	d.delayAnswers(0)
	fault.end()
}

// messageRate counts, over one spell, what all nodes receive from each other in a second.
func (d *Drill) messageRate() (rate float64) {
	before, err := countMessages(d.ctx, d.cluster)
	d.expect(err)
	d.sleep(cmp.Or(d.FaultFor, slowSpell))
	after, err := countMessages(d.ctx, d.cluster)
	d.expect(err)
	for i, now := range after {
		rate += (now.received - before[i].received) / now.at.Sub(before[i].at).Seconds()
	}
	return rate
}

// role is some work that one site does for others. A site may have several.
type role struct {
	name string
	site func(*Drill) sites
}

var slowRoles = []role{
	{"a plain node", func(d *Drill) sites { return d.plainest(d.region(0)) }},
	{"a member of a search group", func(d *Drill) sites { return d.plainest(d.numbers(d.searchLayout().Own.Groups[0].Usual()...)) }},
	{"a sponsor", func(d *Drill) sites { return d.plainest(d.firstSponsors()) }},
	{"the root's first voter", func(d *Drill) sites { return d.voters(d.parents[0])[:1] }},
	{"a follower in another region", func(d *Drill) sites { return without(d.voters(d.cells[0]), d.region(0))[:1] }},
	{"the surveyor, a follower", func(d *Drill) sites { return d.voters(d.cells[0])[1:2] }},
	{"a leader", (*Drill).presentLeader},
}

func badLinks(name, fault string, impairment testnet.Impairment) Scenario {
	return needingNetwork(eachRole(name, fault, func(d *Drill, victim sites, length time.Duration) {
		d.must(d.network.ImpairSite(d.address(victim[0]), impairment))
		d.sleep(length)
		d.heal()
	}))
}

func confined(s Scenario) Scenario {
	s.Prepare = (*Drill).confineNodes
	return s
}

// eachRole afflicts a site of each role in turn. Only that site's own controllers may lose their leases.
func eachRole(name, fault string, afflict func(d *Drill, victim sites, length time.Duration)) Scenario {
	return Scenario{
		Name: name, Summary: "A site of each role in turn " + fault + ": after 3 s no other may notice", HasTargets: true,
		Tune: withEveryRole,
		Play: func(d *Drill) {
			for _, role := range slowRoles {
				victim := role.site(d)
				name := fmt.Sprintf("%s (%s)", role.name, d.siteName(victim))
				began := d.begin(check.Fault{Name: name + " " + fault, Excused: victim})
				from := history.Now().Add(slowGrace)
				afflict(d, victim, slowGrace+cmp.Or(d.FaultFor, slowSpell))
				d.spells = append(d.spells, spell{name: name, from: from, to: history.Now(), bystanders: without(d.all(), victim)})
				began.end()
				d.sleep(slowRest)
				d.settle()
			}
		},
	}
}

// firstSponsors are those in the first region.
func (l *layout) firstSponsors() sites { return l.numbers(l.sponsors(l.regionName(0))...) }

// plainest picks one of the sites: if it can, one that has no replica and sponsors nobody.
func (l *layout) plainest(set sites) sites {
	free := without(set, without(l.all(), l.withoutReplica()))
	return slices.Concat(without(free, l.firstSponsors()), free, set)[:1]
}

// presentLeader is the site that leads the first cell now.
func (d *Drill) presentLeader() sites {
	leader := d.firstLeader()
	d.expect(d.administer(func(ctx context.Context, admin kestrelv1.AdminClient) error {
		status, err := admin.Status(ctx, &kestrelv1.StatusRequest{})
		for _, group := range status.GetGroups() {
			if group.Name == d.cells[0].ID.String() && group.Leader != "" {
				leader = d.numbers(group.Leader)
			}
		}
		return err
	}))
	return leader
}
