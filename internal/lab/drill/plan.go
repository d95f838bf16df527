package drill

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/load"
)

const (
	planFile     = "plan.json"
	planVersion  = 1
	portsPerSite = 3
)

// Plan is a drill that spans machines. Each machine gets a copy of its directory, which is small,
// and the machines share nothing else.
type Plan struct {
	Version  int           `json:"version"`
	Workload load.Workload `json:"workload"`
	// Machines lists the hosts of each region, among which its sites are dealt.
	Machines [][]string `json:"machines"`
	// Loaders, if any, run the load and the check in place of the machines, which may then lose
	// their power. Each takes an equal run of the machines, in order.
	Loaders []string `json:"loaders,omitempty"`
	// Port is where a machine's checker listens. Its sites use the ports that follow.
	Port int `json:"port"`

	dir string
	*layout
}

func (p *Plan) validate(shape Shape) error {
	shape.Regions = len(p.Machines)
	if err := errors.Join(shape.Validate(), p.Workload.Validate()); err != nil {
		return err
	}
	counts, hosts := shape.siteCounts(), slices.Concat(p.hosts(), p.Loaders)
	for region, machines := range p.Machines {
		if len(machines) == 0 || len(machines) > counts[region] {
			return fmt.Errorf("region %d has %d machines for %d sites", region, len(machines), counts[region])
		}
	}
	switch {
	case slices.Contains(hosts, ""):
		return errors.New("a machine has no name")
	case len(slices.Compact(slices.Sorted(slices.Values(hosts)))) != len(hosts):
		return errors.New("a machine is listed twice")
	case len(p.Loaders) > len(p.hosts()):
		return errors.New("there are more loaders than machines with nodes")
	case p.Port < 1 || p.Port >= math.MaxUint16:
		return fmt.Errorf("%d is not a port", p.Port)
	}
	return nil
}

// WritePlan writes a plan, with a new cluster's authority and topology, into dir.
func WritePlan(dir string, shape Shape, plan Plan) error {
	if err := plan.validate(shape); err != nil {
		return err
	}
	plan.Version, shape.Regions = planVersion, len(plan.Machines)
	// Roles depend on names and weights alone, so any addresses do for working them out.
	spec := launch.Spec{
		Dir: dir, Sites: shape.siteCounts(), RoundTrips: shape.roundTrips(), Customize: shape.customize,
		Host: launch.SiteName, Port: func(int, int) int { return plan.Port },
		Only: func(topology.Site) bool { return false },
	}
	draft, err := spec.Topology()
	if err != nil {
		return err
	}
	seats := deal(draft, plan.Machines)
	spec.Host = func(region, site int) string { return seats[launch.SiteName(region, site)].host }
	spec.Port = func(region, site int) int {
		return plan.Port + 1 + seats[launch.SiteName(region, site)].index*portsPerSite
	}
	cluster, err := launch.Create(spec)
	if err != nil {
		return err
	}
	return errors.Join(cluster.Close(), writeJSON(filepath.Join(dir, planFile), plan))
}

// ReadPlan reads the plan in dir.
func ReadPlan(dir string) (*Plan, error) {
	plan := &Plan{dir: dir}
	if err := readJSON(filepath.Join(dir, planFile), plan); err != nil {
		return nil, err
	}
	if plan.Version != planVersion {
		return nil, fmt.Errorf("the plan in %s has version %d, not %d", dir, plan.Version, planVersion)
	}
	fleet, err := topology.Load(launch.FilesIn(dir).Topology())
	if err != nil {
		return nil, err
	}
	plan.layout = newLayout(fleet)
	return plan, nil
}

func writeJSON(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

func readJSON(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (p *Plan) hosts() []string { return slices.Concat(p.Machines...) }

func (p *Plan) loaders() []string {
	if len(p.Loaders) > 0 {
		return p.Loaders
	}
	return p.hosts()
}

// loadedFrom lists the sites whose controllers run on a machine.
func (p *Plan) loadedFrom(loader string) sites {
	hosts, loaders := p.hosts(), p.loaders()
	return p.where(func(site load.Site) bool {
		return loaders[slices.Index(hosts, hostOf(site.Addr))*len(loaders)/len(hosts)] == loader
	})
}

func (p *Plan) checkerAddr(host string) string { return net.JoinHostPort(host, strconv.Itoa(p.Port)) }

// sitePorts bounds the ports of all sites.
func (p *Plan) sitePorts() (first, last uint16) {
	for _, site := range p.fleet {
		_, text, _ := net.SplitHostPort(site.Addr)
		port, _ := strconv.ParseUint(text, 10, 16)
		last = max(last, uint16(port)+portsPerSite-1)
	}
	return uint16(p.Port) + 1, last
}

func hostOf(addr string) string {
	host, _, _ := net.SplitHostPort(addr)
	return host
}

// Controllers numbers the controllers of some regions, machines or sites, or of "all".
func (p *Plan) Controllers(names []string) (found []int32, err error) {
	for _, name := range names {
		matching := p.where(func(site load.Site) bool {
			return slices.Contains([]string{"all", site.Region, site.Name, hostOf(site.Addr)}, name)
		})
		if len(matching) == 0 {
			return nil, fmt.Errorf("the plan has no region, machine or site %q", name)
		}
		found = append(found, matching...)
	}
	return found, nil
}
