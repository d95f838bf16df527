package chaos

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/audit/record"
	"example.com/kestrel/internal/lab/launch"
)

// namedWeight is that of a fault which is drawn only when it is named.
const namedWeight = 5

// round is a set of overlapping faults that starts from a healthy cluster.
type round struct {
	*run
	status *kestrelv1.StatusResponse
	steps  []step
	// last runs after the steps, and cuts are those now in force.
	last []func()
	cuts []*func()
	// slowed has the delays now in force.
	slowed []*delay
	// start and stop bound the fault that is being planned.
	start, stop time.Duration

	// taken nodes and actors already have a fault. Down nodes are dead or frozen throughout.
	taken, down, takenActors map[string]bool
	// impaired sites may be unable to reach the others, which all reach each other.
	impaired map[string]bool
	moved    map[string]bool
	// linkEnds are two sites that reach all others, but not each other.
	linkEnds  []string
	lostDisks int
	// cut says that links are cut, lossy that they drop packets, and unsteady that the faults or
	// the voters change during the round.
	cut, lossy, unsteady bool
	slowCommits          bool
	// together says that all nodes stop and start at once.
	together bool
	// oneLink says that a fault breaks one link, between two sites or two regions, and nothing else.
	oneLink bool
	// staysSplit says that the round ends with the fleet half upgraded, and so not healthy.
	staysSplit bool
}

// lostDiskBudget is a minority of the smallest group. The cluster is healthy again before it is renewed.
func (o *round) lostDiskBudget() int {
	budget := 2
	for _, group := range o.status.Groups {
		budget = min(budget, (len(group.Voters)-1)/2)
	}
	return budget
}

type step struct {
	at   time.Duration
	what string
	do   func()
	// begins marks the step that puts a fault in force, and ends the one that undoes it.
	begins, ends bool
}

func (r *run) newRound(status *kestrelv1.StatusResponse) *round {
	return &round{run: r, status: status, taken: map[string]bool{}, down: map[string]bool{},
		takenActors: map[string]bool{}, impaired: map[string]bool{}, moved: map[string]bool{}}
}

func (r *run) round(number int, status *kestrelv1.StatusResponse) {
	// Each round has its own stream, so that what one draws from the live cluster leaves the next alone.
	r.random = rand.New(rand.NewPCG(r.Seed, uint64(number+1)))
	o := r.newRound(status)
	r.copyDisk(choose(r, r.cluster.Sites))
	r.copyDisk(choose(r, r.cluster.Sites))

	// Brief faults race with elections and expiries, longer ones outlast the promised 15 s, and
	// the longest make the parents replace voters.
	hold := choose(r, []time.Duration{0, 0, 0, 0, 0, 16 * time.Second, 16 * time.Second, 16 * time.Second, 32 * time.Second})
	if r.Lasting {
		hold = max(hold, 16*time.Second)
	}
	spread := 4 * time.Second
	if r.Small {
		hold, spread = 0, 1500*time.Millisecond
	}
	count := 1 + r.random.IntN(3)
	if hold == 0 {
		count += r.random.IntN(4)
	}
	count = min(count, r.Overlap)
	menu := o.menu()
	for i := range count + len(r.Beside) {
		o.start = o.upTo(spread)
		if o.stop = o.start + o.upTo(spread*3/2); hold > 0 {
			o.stop = spread + hold + o.upTo(spread/2)
		}
		if i < count {
			faults[choose(r, menu)].plan(o)
		} else {
			faults[r.Beside[i-count]].plan(o)
		}
	}
	if r.Next != "" && number == r.Rounds/2 {
		o.finishUpgrade()
	}
	r.say("round %d", number)
	o.play(count + len(r.Beside))
}

// play takes the planned steps, and records what the promises demand of them.
func (o *round) play(faultCount int) {
	slices.SortStableFunc(o.steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	began, claims := record.Now(), &record.Claims{}
	for _, s := range o.steps {
		o.sleep(began + s.at - record.Now())
		if s.ends && claims.Until == 0 {
			claims.Until = record.Now()
		}
		o.say("%s", s.what)
		s.do()
		if s.begins {
			claims.From = record.Now()
		}
	}
	o.errands.Wait()
	for _, do := range o.last {
		do()
	}
	ended := record.Now() + time.Second
	if o.Bulk > 0 && !o.staysSplit {
		for _, home := range o.movedSince(o.status, o.awaitHealth()) {
			o.moved[home] = true
		}
	}
	o.derive(claims, faultCount)
	o.log.Add(&record.Entry{Kind: record.Round, Call: began, Return: ended, Claims: claims})
}

func (o *round) menu() (names []string) {
	for _, name := range slices.Sorted(maps.Keys(faults)) {
		if f := faults[name]; (o.network != nil || !f.links) && (len(o.Faults) == 0 || slices.Contains(o.Faults, name)) {
			if f.weight == 0 && len(o.Faults) > 0 {
				f.weight = namedWeight
			}
			names = append(names, slices.Repeat([]string{name}, f.weight)...)
		}
	}
	return names
}

// derive works out what the promises demand of this round, and claims nothing where it cannot tell.
func (o *round) derive(claims *record.Claims, faultCount int) {
	if o.unsteady {
		return
	}
	if claims.Detour = o.oneLink && faultCount == 1; claims.Detour {
		o.impaired, o.linkEnds = nil, nil
	}
	var untouched []string
	for _, name := range o.names {
		if !o.impaired[name] && !o.takenActors[name] && !slices.Contains(o.linkEnds, name) {
			untouched = append(untouched, name)
		}
	}
	claims.Reachable, claims.SlowCommits = untouched, o.slowCommits
	if o.together && faultCount == 1 {
		claims.Safe = o.names
	} else if !o.lossy {
		claims.Safe = slices.Concat(untouched, o.carriedOver(), o.untouchedPythons(), o.untouchedMembers())
	}
	// A home that moves is owed what every group could give it.
	served, safe := len(untouched) > 0, true
	for _, group := range o.status.Groups {
		if len(group.Joining) > 0 {
			served, safe = false, false
			continue
		}
		homes := slices.DeleteFunc(slices.Clone(group.Homes), func(home string) bool { return o.moved[home] })
		majority := 2*count(group.Voters, o.impaired) < len(group.Voters)
		served, safe = served && majority, safe && (majority || !o.cut)
		if majority && len(untouched) > 0 {
			claims.Served = append(claims.Served, homes...)
		}
		if majority || !o.cut {
			claims.SafeHomes = append(claims.SafeHomes, homes...)
		}
		if 2*count(group.Voters, o.down) > len(group.Voters) {
			claims.Stopped = append(claims.Stopped, homes...)
		}
	}
	if served {
		claims.Served = slices.AppendSeq(claims.Served, maps.Keys(o.moved))
	}
	if safe {
		claims.SafeHomes = slices.AppendSeq(claims.SafeHomes, maps.Keys(o.moved))
	}
}

// carriedOver names the controller whose node alone has a fault, if it can go on through another.
func (o *round) carriedOver() (names []string) {
	for _, p := range o.actors {
		addrs := p.config.Addrs
		elsewhere := slices.ContainsFunc(addrs, func(addr string) bool { return addr != addrs[0] }) ||
			(len(addrs) == 1 && len(o.region(p.site.RegionIndex)) > 1)
		if name := p.site.Name; o.impaired[name] && len(o.impaired) == 1 && !o.cut && !o.takenActors[name] && elsewhere && p.argv == nil {
			o.say("controller %s must outlive its node", name)
			names = append(names, name)
		}
	}
	return names
}

func count(names []string, set map[string]bool) (n int) {
	for _, name := range names {
		if set[name] {
			n++
		}
	}
	return n
}

func (o *round) upTo(limit time.Duration) time.Duration {
	return time.Duration(o.random.Int64N(int64(limit)))
}

// during plans a fault and its undoing.
func (o *round) during(what string, do, undo func()) {
	o.steps = append(o.steps, step{at: o.start, what: what, do: do, begins: true}, step{at: o.stop, what: "undo " + what, do: undo, ends: true})
}

// site is a leader half of the time.
func (o *round) site() *launch.Site {
	site, leader := choose(o.run, o.cluster.Sites), o.cluster.Site(choose(o.run, o.status.Groups).Leader)
	if o.random.IntN(2) == 0 && leader != nil {
		return leader
	}
	return site
}

func (o *round) region(index int) []*launch.Site {
	return slices.DeleteFunc(slices.Clone(o.cluster.Sites), func(s *launch.Site) bool { return s.RegionIndex != index })
}
