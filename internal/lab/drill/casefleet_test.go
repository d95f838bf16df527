package drill

// This is cases/failover/lib/wan.py on virtual time. Each step keeps the name and the waits that it has there.

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/testnet"
	"example.com/kestrel/internal/lab/virtual"
	"example.com/kestrel/internal/shared/limits"
)

// caseFleet knows its machines by name. A site's has the site's.
type caseFleet struct {
	*testing.T
	cluster *launch.Cluster
	network *virtual.Network
	trips   testnet.Matrix
	sites   []string
	ip      map[string]netip.Addr
	rules   []match
	// silentDeaths hides from every node that a controller has ended.
	silentDeaths bool
}

// trip gives the round trip between two regions in milliseconds.
type trip func(a, b int) int

func inARow(a, b int) int { return 40 + 40*max(a-b, b-a) }

func evenly(ms int) trip { return func(int, int) int { return ms } }

func newCaseFleet(t *testing.T, sizes []int, trip trip) *caseFleet {
	f := &caseFleet{T: t, trips: testnet.Uniform(len(sizes), 0), ip: map[string]netip.Addr{}}
	for a := range sizes {
		for b := range sizes {
			if a != b {
				f.trips[a][b] = time.Duration(trip(a, b)) * time.Millisecond
			}
		}
	}
	var err error
	f.network, err = virtual.NewNetwork(f.trips)
	require.NoError(t, err)
	d := &Drill{stage: &virtualFleet{network: f.network, machines: map[string]*virtual.Machine{}}}
	f.cluster, err = launch.Create(launch.Spec{
		Dir: t.TempDir(), Sites: sizes, RoundTrips: f.trips, Spawn: d.startNode,
		Customize: func(fleet *topology.Topology) { fleet.Settings.VoterSpread = topology.FiveVoters },
		Host:      func(region, site int) string { return testnet.SiteAddr(region, site).String() },
		Dial:      func(ctx context.Context, _, addr string) (net.Conn, error) { return d.stage.dial(ctx, d, addr) },
	})
	require.NoError(t, err)
	d.cluster = f.cluster
	for _, site := range f.cluster.Sites {
		f.sites = append(f.sites, site.Name)
		f.ip[site.Name] = testnet.SiteAddr(site.RegionIndex, site.Index)
	}
	t.Cleanup(func() {
		for _, site := range f.cluster.Sites {
			site.Kill()
		}
		require.NoError(t, f.cluster.Close())
	})
	require.NoError(t, f.cluster.Start())
	require.True(t, until(time.Minute, time.Second/2, f.isHealthy), "the fleet is not healthy")
	return f
}

// until reports whether something came to hold in time.
func until(limit, step time.Duration, holds func() bool) bool {
	for last := time.Now().Add(limit); !holds(); time.Sleep(step) {
		if !time.Now().Before(last) {
			return false
		}
	}
	return true
}

func (f *caseFleet) region(regions ...int) (names []string) {
	for _, site := range f.cluster.Sites {
		if slices.Contains(regions, site.RegionIndex) {
			names = append(names, site.Name)
		}
	}
	return names
}

func (f *caseFleet) but(names ...string) []string { return except(f.sites, names) }

func except(all, some []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(name string) bool { return slices.Contains(some, name) })
}

// regionsWith lists the regions, other than the first, that have so many of the voters.
func (f *caseFleet) regionsWith(count int, voters []string) (regions []int) {
	for region := 1; region < len(f.trips); region++ {
		if len(voters)-len(except(voters, f.region(region))) == count {
			regions = append(regions, region)
		}
	}
	require.NotEmpty(f, regions, "voters: %v", voters)
	return regions
}

// machine adds one that has no node.
func (f *caseFleet) machine(name string, region int) string {
	f.ip[name] = testnet.SiteAddr(region, len(f.ip))
	return name
}

// ask is a command of its own on a site's machine.
func (f *caseFleet) ask(site string, call func(context.Context, *client.Client) error) error {
	return f.network.NewMachine(f.ip[site]).Start(nil, func(ctx context.Context, _ <-chan os.Signal) error {
		c, err := client.Dial([]string{f.cluster.Site(site).Addr})
		if err != nil {
			return err
		}
		defer c.Close()
		ctx, cancel := context.WithTimeout(ctx, limits.RequestTimeout)
		defer cancel()
		return call(ctx, c)
	}).Wait()
}

func (f *caseFleet) usualSite() string { return f.sites[len(f.sites)-1] }

func (f *caseFleet) isHealthy() bool {
	return f.ask(f.usualSite(), func(ctx context.Context, c *client.Client) error {
		status, err := kestrelv1.NewAdminClient(c.Conn()).Status(ctx, &kestrelv1.StatusRequest{})
		if status.GetHealth() != kestrelv1.StatusResponse_HEALTHY {
			return fmt.Errorf("%v: %w", status.GetHealth(), err)
		}
		return nil
	}) == nil
}

// get returns an empty record if the read fails.
func (f *caseFleet) get(key, at string) (record client.Record) {
	_ = f.ask(at, func(ctx context.Context, c *client.Client) (err error) {
		record, err = c.Get(ctx, key)
		return err
	})
	return record
}

// voters returns those of a key's cell, once the first of them leads.
func (f *caseFleet) voters(key string) []string {
	var found client.Location
	require.True(f, until(30*time.Second, time.Second/2, func() bool {
		err := f.ask(f.usualSite(), func(ctx context.Context, c *client.Client) (err error) {
			found, err = c.Locate(ctx, key)
			return err
		})
		return err == nil && found.Leader == found.Voters[0]
	}), "the first voter does not lead %s", key)
	return found.Voters
}

func (f *caseFleet) queue(c *caseController, key string) { f.queueAt(f.usualSite(), c, key) }

func (f *caseFleet) queueAt(at string, c *caseController, key string) {
	before := len(f.get(key, at).Queue)
	c.tell(func(ctx context.Context, session *client.Session) { _, _ = session.Acquire(ctx, key) })
	require.True(f, until(15*time.Second, time.Second/5, func() bool { return len(f.get(key, at).Queue) > before }), "nobody is queued for %s", key)
}

// match picks packets, as a rule of the firewall does.
type match func(testnet.Packet) bool

func tcp(p testnet.Packet) bool { return p.Protocol == testnet.TCP }

func udp(p testnet.Packet) bool { return p.Protocol == testnet.UDP }

func longerThan(bytes uint64) match { return func(p testnet.Packet) bool { return p.Bytes > bytes } }

// blips matches for so long in every period, for the first time after a wait.
func blips(wait, down, period time.Duration) match {
	first := time.Now().Add(wait)
	return func(testnet.Packet) bool { return time.Since(first) >= 0 && time.Since(first)%period < down }
}

// drop loses, one way, the packets that all the matches pick. It returns the time.
func (f *caseFleet) drop(sources, targets []string, matches ...match) time.Time {
	from, to := f.addresses(sources), f.addresses(targets)
	return f.setRules(append(slices.Clone(f.rules), func(p testnet.Packet) bool {
		return from[p.From] && to[p.To] && !slices.ContainsFunc(matches, func(m match) bool { return !m(p) })
	}))
}

func (f *caseFleet) cut(these, those []string, matches ...match) time.Time {
	f.drop(these, those, matches...)
	return f.drop(those, these, matches...)
}

// cutOff cuts machines from all other sites.
func (f *caseFleet) cutOff(names []string, matches ...match) time.Time {
	return f.cut(names, f.but(names...), matches...)
}

func (f *caseFleet) heal() time.Time { return f.setRules(nil) }

func (f *caseFleet) setRules(rules []match) time.Time {
	f.rules = rules
	f.network.SetFirewall(func(p testnet.Packet) bool {
		return slices.ContainsFunc(rules, func(rule match) bool { return rule(p) })
	})
	return time.Now()
}

func (f *caseFleet) addresses(names []string) map[netip.Addr]bool {
	set := map[netip.Addr]bool{}
	for _, name := range names {
		require.Contains(f, f.ip, name)
		set[f.ip[name]] = true
	}
	return set
}

// delay sets what packets take from one region to another.
func (f *caseFleet) delay(source, target int, oneWay time.Duration) {
	trips := slices.Clone(f.trips)
	trips[source] = slices.Clone(trips[source])
	trips[source][target] = 2 * oneWay
	f.trips = trips
	require.NoError(f, f.network.Links.SetRoundTrips(trips))
}
