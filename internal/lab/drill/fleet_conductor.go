package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/load"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	redialPeriod = 500 * time.Millisecond
	// Machines get this long to hear of the start, and their hosts then report before it.
	startNotice = time.Second + 2*searchWarmup
	// They get this long to hear of the calm, and to read their counters before it.
	calmNotice = time.Second + countLead
	// movesEnd is the time from the end of the traffic for the moves that it began.
	movesEnd = 3 * time.Second
	// Each checker is connected to every other, so a large fleet has only some.
	mostCheckers = 64
	// mostProblems are told in full.
	mostProblems = 20
)

// conductor leads a fleet's machines through the steps. A machine that does not answer is left out
// from then on and fails the drill, but nothing keeps the rest from a verdict.
type conductor struct {
	Fleet
	peers caller
	plan  *Plan

	mutex sync.Mutex
	// present has the request that each machine keeps open.
	present  map[string]io.Closer
	problems []string

	figures FleetResult
	run     check.Run
}

func conduct(ctx context.Context, f Fleet, from netip.Addr) (*Result, error) {
	c := &conductor{Fleet: f, peers: newCaller(f.FleetPlan, from), present: map[string]io.Closer{}}
	defer func() {
		for _, attendance := range c.present {
			attendance.Close()
		}
	}()
	packed, err := c.assemble(ctx)
	if err != nil {
		return nil, err
	}
	result := &Result{Drill: "fleet", WAN: wanExternal, Fleet: &c.figures}
	before := c.readClocks(ctx)
	began := time.Now()
	everywhere(ctx, c, nodesStep, c.StepLimit, func(host string) nodesOrder { return nodesOrder{packed, before[host].ahead} })
	everywhere(ctx, c, setUpStep, c.StepLimit, same(none{}))
	result.SetUpSeconds = time.Since(began).Round(100 * time.Millisecond).Seconds()

	var calm history.Time
	calm, result.Rest = c.warmUp(ctx)
	reports := c.play(ctx, calm)
	everywhere(ctx, c, readBackStep, 3*c.StepLimit, same(history.Now().Add(movesEnd)))
	milestones := slices.Concat(slices.Collect(maps.Values(everywhere(ctx, c, stopStep, c.StepLimit, same(none{}))))...)
	c.figures.Clocks = compareClocks(before, c.readClocks(ctx))
	c.run.ClockError = c.ClockError + c.figures.Clocks.drift

	summary := c.judge(ctx, result)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	result.Problems = slices.Concat(c.problems, result.Problems)
	if more := len(result.Problems) - mostProblems; more > 0 {
		result.Problems = append(result.Problems[:mostProblems], fmt.Sprintf("and %d more", more))
	}
	result.Usage = c.usage(reports)
	result.fill(summary, c.plan.layout, c.plan.Workload)
	result.Breakdown = c.plan.breakDown(summary, milestones, c.plan.Workload, c.plan.survivorsRoundTrip())
	err = c.account(result, reports, milestones)
	everywhere(ctx, c, verdictStep, 0, same(result.Passed))
	if err != nil {
		c.Progress("the machines' figures are incomplete: %v", err)
	}
	return result, nil
}

// assemble waits for the machines, and returns the packed plan for those that came.
func (c *conductor) assemble(ctx context.Context) ([]byte, error) {
	c.Progress("waiting for %d machines", len(c.Plan.hosts()))
	var attending sync.WaitGroup
	for _, host := range c.Plan.hosts() {
		attending.Go(func() { c.attend(ctx, host) })
	}
	attending.Wait()
	plan := c.Plan
	plan.Machines, plan.Port = nil, plan.Port+1
	for _, hosts := range c.Plan.Machines {
		plan.Machines = append(plan.Machines, slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return c.present[host] == nil }))
	}
	c.figures.Fault, c.figures.Machines = c.Fault, len(c.present)
	dir := filepath.Join(c.Dir, "draft")
	defer os.RemoveAll(dir)
	err := WritePlan(dir, c.Shape, plan)
	if err == nil {
		c.plan, err = ReadPlan(dir)
	}
	if err != nil {
		return nil, fmt.Errorf("%d machines took part: %w", len(c.present), errors.Join(context.Cause(ctx), err))
	}
	return pack(dir)
}

func (c *conductor) attend(ctx context.Context, host string) {
	ctx, giveUp := context.WithCancel(ctx)
	late := time.AfterFunc(c.JoinLimit, giveUp)
	defer late.Stop()
	attendance, err := c.peers.post(ctx, host, attendPath, nil)
	for err != nil && !errors.Is(err, errRefused) && sleep.For(ctx, redialPeriod) {
		attendance, err = c.peers.post(ctx, host, attendPath, nil)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		c.Progress("going on without %s: %v", host, err)
		c.figures.Absent = append(c.figures.Absent, host)
		return
	}
	c.present[host] = attendance
}

func same[In any](in In) func(string) In { return func(string) In { return in } }

// hosts lists the machines that still take part.
func (c *conductor) hosts() []string {
	return slices.DeleteFunc(c.plan.hosts(), func(host string) bool { return c.present[host] == nil })
}

// everywhere takes all machines through a step, which may take them so long.
func everywhere[In, Out any](ctx context.Context, c *conductor, s step[In, Out], limit time.Duration, order func(host string) In) map[string]Out {
	return among(ctx, c, c.hosts(), s, limit, order)
}

func among[In, Out any](ctx context.Context, c *conductor, hosts []string, s step[In, Out], limit time.Duration, order func(string) In) map[string]Out {
	// A machine that keeps to the limit still needs time to say so.
	const grace = 20 * time.Second
	c.Progress("%s: %d machines", s.name, len(hosts))
	ctx, cancel := context.WithTimeout(ctx, limit+grace)
	defer cancel()
	var calls sync.WaitGroup
	answers := map[string]Out{}
	for _, host := range hosts {
		calls.Go(func() {
			answer, err := s.call(ctx, c.peers, host, order(host))
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if err != nil {
				c.present[host].Close()
				delete(c.present, host)
				c.note("%s was lost at the step %s, so %s: %v", host, s.name, incomplete, err)
				return
			}
			if answers[host] = answer.Out; answer.Problem != "" {
				c.note("%s at the step %s: %s", host, s.name, answer.Problem)
			}
		})
	}
	calls.Wait()
	return answers
}

func (c *conductor) note(format string, args ...any) {
	c.Progress("problem: "+format, args...)
	c.problems = append(c.problems, fmt.Sprintf(format, args...))
}

// warmUp starts the traffic and waits for the fleet's rest. It returns when the calm may begin.
func (c *conductor) warmUp(ctx context.Context) (calm history.Time, rest *Rest) {
	start := history.Now().Add(startNotice)
	everywhere(ctx, c, trafficStep, c.StepLimit, same(start))
	if host := c.conductorHost(); c.RestLimit > 0 && c.present[host] != nil {
		rest = among(ctx, c, []string{host}, restStep, startNotice+c.RestLimit+limits.RequestTimeout, same(start))[host]
	}
	return max(start.Add(c.Warmup), history.Now().Add(calmNotice)), rest
}

// play measures the traffic, and runs the faults.
func (c *conductor) play(ctx context.Context, calm history.Time) map[string]played {
	p := programme{Calm: calm}
	p.Fault = p.Calm.Add(c.Calm)
	p.Heal = p.Fault.Add(c.FaultFor)
	p.Pause = p.Heal.Add(c.Recovery)
	p.Stop = p.Pause
	if c.PausedOwners > 0 {
		p.Stop = p.Pause.Add(longPause + shortFault)
	}
	c.Progress("the fault is due at %v", p.Fault)
	reports := everywhere(ctx, c, playStep, p.Stop.Sub(history.Now())+3*c.StepLimit, same(p))

	fault, took := asPlayed(check.Fault{Name: "region r0 is " + string(c.Fault), At: p.Fault, Healed: p.Heal}, c.plan, c.plan.Machines[0], reports)
	c.run = check.Run{Start: p.Calm, Stop: p.Stop, Faults: []check.Fault{fault}}
	c.figures.FaultTook = millis(took)
	if c.PausedOwners > 0 {
		pause, _ := asPlayed(check.Fault{Name: "owners are paused", At: p.Pause, Healed: p.Pause.Add(longPause)}, c.plan, c.paused(), reports)
		c.run.Faults = append(c.run.Faults, pause)
		c.figures.PausedSites = len(pause.Silenced)
	}
	return reports
}

// asPlayed completes a planned fault of some machines. It lasted from when the first began it until the last undid it.
func asPlayed(fault check.Fault, plan *Plan, hosts []string, reports map[string]played) (_ check.Fault, took time.Duration) {
	var began, struck, healed []history.Time
	for _, host := range hosts {
		if report := reports[host]; report.Began != 0 {
			began, struck, healed = append(began, report.Began), append(struck, report.Struck), append(healed, report.Healed)
		}
	}
	fault.Silenced = plan.where(func(site load.Site) bool { return slices.Contains(hosts, hostOf(site.Addr)) })
	if len(began) == 0 {
		return fault, 0
	}
	fault.At, fault.Healed = slices.Min(began), slices.Max(healed)
	return fault, slices.Max(struck).Sub(fault.At)
}

// judge has the histories checked. It tries once more without checkers that failed.
func (c *conductor) judge(ctx context.Context, result *Result) *check.Summary {
	var shares []*Share
	for range 2 {
		if shares = c.collectShares(ctx); shares != nil {
			break
		}
	}
	if shares == nil {
		c.note("the histories could not be checked")
	}
	return mergeShares(c.run, shares, result)
}

func (c *conductor) collectShares(ctx context.Context) []*Share {
	hosts := c.hosts()
	var checkers []string
	copies := map[string][]string{}
	for group := range slices.Chunk(hosts, len(hosts)/(mostCheckers+1)+1) {
		checkers, copies[group[0]] = append(checkers, group[0]), group[1:]
	}
	among(ctx, c, checkers, gatherStep, c.StepLimit, func(host string) []string { return copies[host] })
	if len(c.hosts()) < len(hosts) {
		return nil
	}
	shares := slices.Collect(maps.Values(among(ctx, c, checkers, checkStep, c.StepLimit, same(checkOrder{c.run, checkers}))))
	if len(shares) < len(checkers) || slices.Contains(shares, nil) {
		return nil
	}
	return shares
}
