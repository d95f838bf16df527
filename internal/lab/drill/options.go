package drill

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/lab/confine"
	"example.com/kestrel/internal/lab/load"
	"example.com/kestrel/internal/lab/testnet"
	"example.com/kestrel/internal/shared/limits"
)

const mostSites, mostCores = 10_000, 1024

// Shape describes the fleet of a drill.
type Shape struct {
	Regions int
	// Sites counts the sites of each region. Its last entry stands for all later regions.
	Sites []int
	// Uneven gives the sites from one to eight shares of the records.
	Uneven bool
	// RoundTrip is the same between all regions, or zero for the reference's 80 to 250 ms.
	RoundTrip time.Duration
	Settings  topology.Settings
}

// Options are the settings of one drill.
type Options struct {
	Shape
	Workload load.Workload

	// Loss is the share of packets dropped between regions.
	Loss   float64
	Jitter time.Duration
	// SiteRoundTrip, unless zero, parts the sites of a region, and makes loss and jitter apply between them too.
	SiteRoundTrip time.Duration
	// NoOffloads has each TCP segment cross the test network by itself.
	NoOffloads bool
	// SiteBandwidth, unless zero, limits what each node sends to all the others.
	SiteBandwidth testnet.Bandwidth
	// SiteLimits hold each node, with any process of its own.
	SiteLimits confine.Limits
	// Loopback does without the test network even where it is to be had.
	Loopback  bool
	ClientTLS bool
	// SharesMachine says that the fleet is small, and that other drills run beside it.
	SharesMachine bool

	// Traffic runs for Warmup unmeasured and for Calm measured before the first fault.
	Warmup, Calm time.Duration
	// RestLimit is how long the traffic may run unmeasured until the fleet is at [Rest]. With zero the drill does not wait.
	RestLimit time.Duration
	// FaultFor is the least that a fault lasts, or zero for the scenario's own time.
	FaultFor time.Duration
	// Repair keeps a dark region away until every group has all its voters again.
	Repair bool
	// SlowSurvivor, if set, names the voter of the first lost cell that is short of processor time during the failover.
	SlowSurvivor Survivor
	// Targets makes an overload drill fail if it misses one. Otherwise it only says so.
	Targets bool
	// Seed draws the faults of scenarios that have random ones.
	Seed uint64

	// Dir is kept after the drill. Without it a temporary one is used, and kept only as evidence.
	Dir string
	// Binary is the kestrel command of the nodes and the load; by default, the running program.
	Binary string
	// Next is the command that an upgrade installs; by default, Binary.
	Next string
	// Profile names the sites whose nodes' CPU is profiled from the calm through the failover.
	Profile []string
	// Progress is told of each stage.
	Progress func(format string, args ...any)
}

// Defaults is a drill small enough for a laptop.
func Defaults() Options {
	return Options{
		Shape:    Shape{Regions: 3, Sites: []int{3}},
		Workload: load.Workload{Records: 3000, Writes: 300, ValueBytes: 1024},
		Warmup:   time.Second,
		Calm:     3 * time.Second,
		Seed:     1,
		Progress: func(string, ...any) {},
	}
}

// Validate says what is wrong with the options, if anything.
func (o Options) Validate() error {
	switch {
	case !(o.Loss >= 0 && o.Loss < 1):
		return fmt.Errorf("a loss of %v is not a fraction below 1", o.Loss)
	case min(o.Jitter, o.SiteRoundTrip, o.Warmup, o.RestLimit, o.FaultFor) < 0 || o.Calm <= 0:
		return errors.New("no time may be negative, and the calm must last")
	case o.SiteLimits.CPU != 0 && !(o.SiteLimits.CPU >= confine.LeastCPU && o.SiteLimits.CPU <= mostCores):
		return fmt.Errorf("a node's share of the CPU is from %v to %v cores, not %v", confine.LeastCPU, mostCores, o.SiteLimits.CPU)
	case o.Repair && o.Regions < 4:
		return errors.New("a group's voters need three regions, so a repair needs four")
	}
	return errors.Join(o.SlowSurvivor.validate(), o.Shape.Validate(), o.Workload.Validate())
}

// Validate says what is wrong with the shape, if anything.
func (s Shape) Validate() error {
	switch {
	case s.Regions < 3 || s.Regions > testnet.MaxRegions:
		return fmt.Errorf("a drill has 3 to %d regions: fewer cannot survive the loss of one", testnet.MaxRegions)
	case len(s.Sites) == 0 || len(s.Sites) > s.Regions:
		return fmt.Errorf("%d counts of sites were given for %d regions", len(s.Sites), s.Regions)
	case slices.Min(s.Sites) < 2 || slices.Max(s.Sites) > mostSites/s.Regions:
		return fmt.Errorf("each region needs 2 to %d sites", mostSites/s.Regions)
	case s.RoundTrip < 0:
		return errors.New("a round trip cannot be negative")
	case s.Settings.SitesPerCell < 0:
		return errors.New("a cell needs at least one site")
	case s.Settings.CheckSpread() != nil:
		return s.Settings.CheckSpread()
	}
	return nil
}

func (s Shape) siteCounts() []int {
	return slices.Concat(s.Sites, slices.Repeat(s.Sites[len(s.Sites)-1:], s.Regions-len(s.Sites)))
}

func (s Shape) roundTrips() testnet.Matrix {
	if s.RoundTrip == 0 {
		return testnet.Reference(s.Regions)
	}
	return testnet.Uniform(s.Regions, s.RoundTrip)
}

// customize applies the shape's settings and weights to a generated topology.
func (s Shape) customize(fleet *topology.Topology) {
	fleet.Settings = s.Settings
	if s.Settings.TTL != 0 {
		fleet.Settings.TTL = max(s.Settings.TTL, limits.LeastFleetTTL(fleet.LongestRoundTrip()))
	}
	if !s.Uneven {
		return
	}
	weights := []uint32{1, 2, 1, 8, 1, 4, 2}
	for r, region := range fleet.Regions {
		for i := range region.Sites {
			region.Sites[i].Weight = weights[(r+i)%len(weights)]
		}
	}
}
