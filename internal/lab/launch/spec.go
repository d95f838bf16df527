// Package launch runs a whole cluster on one machine, one process for each site. It serves
// development clusters, drills and tests, which can kill, pause and restart single nodes.
package launch

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/config/topology"
)

const loopback = "127.0.0.1"

// Spec describes a cluster. Only Dir and Sites are required.
type Spec struct {
	// Dir holds the cluster's configuration, data and logs.
	Dir string
	// Binary is the kestrel command; by default, the running program.
	Binary string
	// Sites counts the sites of each region. Regions are named r0, r1, ... and sites r0-s0, r0-s1, ...
	Sites []int
	// Realms names those of the first regions. An empty name is none.
	Realms []string
	// RoundTrips is what the topology says of each pair of regions; by default, one millisecond.
	RoundTrips [][]time.Duration
	// Customize changes the settings of the generated topology.
	Customize func(*topology.Topology)
	// ClientTLS makes clients present certificates, as in production.
	ClientTLS bool
	// New tells Join that no node of these sites has ever run.
	New bool
	// Env is added to every node's environment.
	Env []string

	// Host gives a site's IP address; by default, loopback.
	Host func(region, site int) string
	// Port gives the first of a site's three ports; by default, free ones are claimed.
	Port func(region, site int) int
	// Only picks the sites that run on this machine; by default, all.
	Only func(topology.Site) bool
	// Start starts a site's process, for example inside a network namespace.
	Start func(*Site, *exec.Cmd) error
	// Spawn, if set, is used in place of Start, and may run the command in a way of its own.
	Spawn func(*Site, *exec.Cmd) (Process, error)
	// Dial reaches the nodes' HTTP ports.
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)
}

// RegionName names a region of a generated topology.
func RegionName(region int) string { return "r" + strconv.Itoa(region) }

// SiteName names a site of a generated topology.
func SiteName(region, site int) string { return fmt.Sprintf("r%d-s%d", region, site) }

// Topology is that of a cluster created from the spec, but for ports that are left to be claimed.
func (s Spec) Topology() (*topology.Topology, error) {
	var ports portRange
	defer ports.release()
	return s.topology(&ports)
}

func (s Spec) topology(ports *portRange) (*topology.Topology, error) {
	regions := make([]topology.Region, len(s.Sites))
	for r, count := range s.Sites {
		regions[r] = topology.Region{Name: RegionName(r), RoundTrips: map[string]time.Duration{}}
		if r < len(s.Realms) {
			regions[r].Realm = s.Realms[r]
		}
		for other := range s.Sites {
			if other != r {
				regions[r].RoundTrips[RegionName(other)] = s.roundTrip(r, other)
			}
		}
		for i := range count {
			site, err := s.site(r, i, ports)
			if err != nil {
				return nil, err
			}
			regions[r].Sites = append(regions[r].Sites, site)
		}
	}
	fleet := topology.New(regions)
	if s.Customize != nil {
		s.Customize(fleet)
	}
	return fleet, fleet.Validate()
}

func (s Spec) roundTrip(from, to int) time.Duration {
	if s.RoundTrips == nil {
		return time.Millisecond
	}
	return s.RoundTrips[from][to]
}

func (s Spec) site(region, index int, ports *portRange) (topology.Site, error) {
	host := loopback
	if s.Host != nil {
		host = s.Host(region, index)
	}
	site := topology.Site{Name: SiteName(region, index), Region: RegionName(region)}
	for i, addr := range []*string{&site.Addr, &site.PeerAddr, &site.HTTPAddr} {
		if s.Port != nil {
			*addr = net.JoinHostPort(host, strconv.Itoa(s.Port(region, index)+i))
			continue
		}
		port, err := ports.next()
		if err != nil {
			return site, err
		}
		*addr = net.JoinHostPort(host, strconv.Itoa(port))
	}
	return site, nil
}

// environment shares the machine among the nodes. Left alone, each would run a scheduler thread
// and a collector worker for every core. The caller's own settings come later, and so win.
func (s Spec) environment(nodes int) []string {
	const oversubscription, fewest, most = 4, 3, 8
	threads := min(max(oversubscription*runtime.GOMAXPROCS(0)/max(nodes, 1), fewest), most, runtime.NumCPU())
	env := []string{"GOMAXPROCS=" + strconv.Itoa(threads)}
	// Only Site.Start may say that a site is new.
	return slices.DeleteFunc(slices.Concat(env, os.Environ(), s.Env), func(setting string) bool {
		return strings.HasPrefix(setting, config.NewSiteVariable+"=")
	})
}
