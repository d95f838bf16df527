package drill

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
)

// FleetFault is what befalls the first region of a fleet.
type FleetFault string

// The faults.
const (
	// Dark freezes its processes and drops their packets.
	Dark FleetFault = "dark"
	// CutOff drops its packets to and from other regions, and leaves it running.
	CutOff FleetFault = "cut"
	// Frozen only freezes its processes, and so needs no privilege. Their kernels still answer.
	Frozen FleetFault = "frozen"
)

// FleetPlan is the part of a fleet drill's options on which all its machines must agree.
type FleetPlan struct {
	Shape Shape
	// Plan lists the machines. They agree on steps at its port, and the drill uses those that follow.
	Plan  Plan
	Fault FleetFault
	// Traffic runs for Warmup, Calm, FaultFor and Recovery in turn.
	Warmup, Calm, FaultFor, Recovery time.Duration
	// RestLimit is how long the warm-up may go on until the fleet is at [Rest]. With zero the drill does not wait.
	RestLimit time.Duration
	// PausedOwners is on how many machines of the other regions the controllers then freeze for 10 s, while their nodes run.
	PausedOwners int
	// ClocksApart gives every node and load a monotonic clock of its own. Wall clocks stay as the operator has set them.
	ClocksApart bool
	// ClockError allows for routes that are slower one way, which no measurement can see.
	ClockError time.Duration
	// JoinLimit is how long machines wait for each other, and StepLimit how long any later step may take.
	JoinLimit, StepLimit time.Duration
	// Profile has every node's CPU profiled, in the calm and in the fault.
	Profile bool
}

// DefaultFleetPlan has no machines yet.
func DefaultFleetPlan() FleetPlan {
	o := Defaults()
	return FleetPlan{
		Shape: o.Shape, Plan: Plan{Workload: o.Workload, Port: 7000}, Fault: Dark,
		Warmup: 5 * time.Second, RestLimit: 90 * time.Second, Calm: 10 * time.Second, FaultFor: pastDeadline, Recovery: 8 * time.Second,
		ClockError: 20 * time.Millisecond, JoinLimit: time.Minute, StepLimit: time.Minute,
	}
}

// Validate says what is wrong with the plan, if anything.
func (p FleetPlan) Validate() error {
	switch {
	case !slices.Contains([]FleetFault{Dark, CutOff, Frozen}, p.Fault):
		return fmt.Errorf("the fault is %s, %s or %s, not %q", Dark, CutOff, Frozen, p.Fault)
	case min(p.Warmup, p.RestLimit, p.Recovery, p.ClockError) < 0 || min(p.Calm, p.FaultFor, p.JoinLimit, p.StepLimit) <= 0:
		return errors.New("no time may be negative, and the calm, the fault and the limits must last")
	case p.PausedOwners < 0 || p.PausedOwners > len(p.survivors())/2:
		return fmt.Errorf("owners can be paused on 0 to %d machines: half of those outside the first region", len(p.survivors())/2)
	}
	return p.Plan.validate(p.Shape)
}

// survivors lists the machines outside the first region.
func (p FleetPlan) survivors() []string {
	return slices.Concat(p.Plan.Machines[min(1, len(p.Plan.Machines)):]...)
}

// paused picks the machines whose owners freeze, evenly over the regions.
func (p FleetPlan) paused() (hosts []string) {
	survivors := p.survivors()
	for i := range p.PausedOwners {
		hosts = append(hosts, survivors[i*len(survivors)/p.PausedOwners])
	}
	return hosts
}

// digest tells machines that were started with other options apart.
func (p FleetPlan) digest() string { return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, p))) }

// conductorHost leads the others through the steps. It is in the region that the fault troubles least.
func (p FleetPlan) conductorHost() string {
	hosts := p.Plan.hosts()
	return hosts[len(hosts)-1]
}

func (p FleetPlan) controlAddr(host string) string {
	return net.JoinHostPort(host, strconv.Itoa(p.Plan.Port))
}

// Fleet is one machine's part in a drill that all its machines start in the same way.
type Fleet struct {
	FleetPlan
	// Host is this machine, or empty for the one whose address it has.
	Host string
	// Dir must be new. It keeps the logs and histories, but not the nodes' data.
	Dir      string
	Progress func(format string, args ...any)
}

// Run plays the machine's part. The conductor returns the result. The others return none, and an
// error unless the drill passed.
func (f Fleet) Run(ctx context.Context) (*Result, error) {
	addrs, err := resolve(ctx, f.Plan.hosts())
	if err != nil {
		return nil, err
	}
	if f.Host, err = f.findSelf(addrs); err != nil {
		return nil, err
	}
	if f.ClocksApart {
		if err := tryClocks(); err != nil {
			return nil, err
		}
	}
	if entries, _ := os.ReadDir(f.Dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty: each run needs a new directory", f.Dir)
	}
	if err := os.MkdirAll(f.Dir, 0o700); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", f.controlAddr(f.Host))
	if err != nil {
		return nil, err
	}
	var (
		serving errgroup.Group
		result  *Result
	)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	serving.Go(func() error { return (&member{Fleet: f, addrs: addrs}).serve(ctx, listener) })
	if f.Host != f.conductorHost() {
		return nil, serving.Wait()
	}
	result, err = conduct(ctx, f, addrs[f.Host])
	cancel()
	_ = serving.Wait() // The result has all that went wrong here.
	return result, err
}

func resolve(ctx context.Context, hosts []string) (map[string]netip.Addr, error) {
	addrs := map[string]netip.Addr{}
	for _, host := range hosts {
		found, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
		if err != nil {
			return nil, err
		}
		addrs[host] = found[0].Unmap()
	}
	return addrs, nil
}

func (f Fleet) findSelf(addrs map[string]netip.Addr) (string, error) {
	if f.Host != "" {
		return f.Host, Machine{Plan: &f.Plan, Host: f.Host}.Validate()
	}
	networks, err := net.InterfaceAddrs()
	own := slices.DeleteFunc(f.Plan.hosts(), func(host string) bool {
		return !slices.ContainsFunc(networks, func(network net.Addr) bool {
			prefix, _ := netip.ParsePrefix(network.String())
			return prefix.Addr() == addrs[host]
		})
	})
	if len(own) != 1 {
		return "", errors.Join(fmt.Errorf("%d of the hosts have an address of this machine: name it with --machine", len(own)), err)
	}
	return own[0], nil
}
