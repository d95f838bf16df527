package chaos

import (
	"fmt"
	"syscall"

	"example.com/kestrel/audit/actor"
	"example.com/kestrel/internal/lab/confine"
	"example.com/kestrel/internal/lab/launch"
)

// confineNodes gives each node a machine of its own, if the run limits or starves them.
func (r *run) confineNodes(spec launch.Spec) error {
	if r.Limits == (confine.Limits{}) && !r.draws("starve") {
		return nil
	}
	r.machines = map[string]*confine.Group{}
	for region, sites := range spec.Sites {
		for site := range sites {
			machine, err := confine.New(r.Limits)
			if err != nil {
				return err
			}
			r.machines[launch.SiteName(region, site)] = machine
		}
	}
	return nil
}

// freeMachines also notices a kill for want of memory that a fault's own kill has hidden.
func (r *run) freeMachines() {
	for name, machine := range r.machines {
		if kills, _ := machine.Kills(); kills > 0 {
			r.fail("no-crash", "node %s was killed %d times for passing its limit on memory", name, kills)
		}
		_ = machine.Close()
	}
}

// starve leaves a node a sliver of a core. Its replicas count as out of reach, and its controller as healthy.
func (o *round) starve() {
	site, cores := o.site(), choose(o.run, []float64{0.003, 0.01, 0.03})
	if len(o.take(site)) == 0 {
		return
	}
	delete(o.down, site.Name)
	set := func(cores float64) func() { return func() { o.check(o.machines[site.Name].SetCPU(cores)) } }
	o.during(fmt.Sprint("starve ", site.Name, " to ", cores, " cores"), set(cores), set(o.Limits.CPU))
}

func greedyHome(region string) string { return "greedy-" + region }

// flood runs a greedy client beside an actor, on a home that shares its cell with theirs. It excuses nothing.
func (o *round) flood() {
	beside, region := choose(o.run, o.actors), o.site().Region
	p := &process{site: beside.site, config: beside.config}
	p.config.Role = choose(o.run, []actor.Role{actor.SmallWriter, actor.LargeWriter, actor.GreedyReader})
	p.config.Addrs, p.config.Incarnation = p.config.Addrs[:1], o.random.Int()>>32
	p.config.Key, p.prefix = fmt.Sprint(greedyHome(region), "/", p.config.Role, "-", len(o.steps), "-"), "greedy-"
	o.during(fmt.Sprint("a ", p.config.Role, " at ", p.site.Name, " floods ", greedyHome(region)),
		func() { o.startActor(p) }, func() { p.signal(syscall.SIGTERM) })
	o.last = append(o.last, func() { <-p.exited })
}
