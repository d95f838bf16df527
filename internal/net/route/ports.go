package route

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/shared/buffers"
)

const (
	// proxySites is how many sites of a region serve as proxies.
	proxySites = 6
	// leastCopyWeight is that of about eight writes.
	leastCopyWeight = 16 << 10
	// resolveTimeout is how long the directory is waited for.
	resolveTimeout = 5 * time.Second
)

// ports is the core's stream.Network and stream.Surroundings.
type ports struct{ *Caller }

func lane(bulk bool) transport.Lane {
	if bulk {
		return transport.LaneBulk
	}
	return transport.LaneRequest
}

func (p ports) ToReplica(site string, bulk bool, envelope []byte) bool {
	return p.config.Network.Send(site, lane(bulk), transport.KindGroup, envelope)
}

func (ports) Buffer(length int) *[]byte { return buffers.Pool{}.Get(length) }

func (p ports) FrameToReplica(site string, envelope *[]byte) bool {
	return p.config.Network.SendPooled(site, transport.LaneRequest, transport.KindGroup, envelope)
}

func (p ports) ToProxy(site string, bulk bool, proxied []byte) bool {
	return p.config.Network.Send(site, lane(bulk), transport.KindProxy, proxied)
}

func (p ports) Connected(site string) bool { return p.config.Network.Connected(site) }

func (p ports) Moved(site string) int64 { return p.config.Network.Moved(site) }

func (p ports) Prepare(id group.ID, sites []string) {
	p.config.Network.Keep(id.String(), transport.LaneRequest, sites)
	for _, site := range sites {
		if p.RoundTrip(site) > 0 {
			p.config.Network.Warm(site, transport.LaneRequest, stream.PreparedBytes)
		}
	}
}

func (p ports) RegionOf(site string) string { return p.config.Topology().RegionOf(site) }

func (p ports) RoundTrip(site string) time.Duration {
	fleet := p.config.Topology()
	return fleet.RoundTrip(fleet.RegionOf(p.config.Site), fleet.RegionOf(site))
}

// Neighbours are the same few for all nodes of a region, or each use of a proxy would cost two handshakes
// just when time is short.
func (p ports) Neighbours() (sites []string) {
	fleet := p.config.Topology()
	region, _ := fleet.Region(fleet.RegionOf(p.config.Site))
	for _, site := range region.Sites[max(0, len(region.Sites)-proxySites):] {
		sites = append(sites, site.Name)
	}
	return sites
}

func (p ports) Place() int {
	fleet := p.config.Topology()
	region, _ := fleet.Region(fleet.RegionOf(p.config.Site))
	return max(slices.IndexFunc(region.Sites, func(site topology.Site) bool { return site.Name == p.config.Site }), 0)
}

// Hub is one of the neighbours. In a small region they would save few connections.
func (p ports) Hub(id group.ID) string {
	fleet := p.config.Topology()
	if region, _ := fleet.Region(fleet.RegionOf(p.config.Site)); len(region.Sites) < 2*proxySites {
		return ""
	}
	return p.Neighbours()[xxhash.Sum64String(id.String())%proxySites]
}

func (p ports) Resolve(home string, known bool) {
	p.lookups.Go(func() {
		ctx, cancel := context.WithTimeout(p.ctx, resolveTimeout)
		defer cancel()
		err := p.resolveHome(ctx, home, known)
		p.with(func() { p.core.Resolved(home, err) })
	})
}

// resolveHome asks the directory. Its silence is no error if the table has a cell to try.
func (c *Caller) resolveHome(ctx context.Context, home string, known bool) error {
	if known {
		c.denied(home)
	}
	err := c.config.Table.Resolver().ResolveHome(ctx, home)
	if errors.Is(err, ErrUnknownHome) {
		return err
	}
	if _, found := c.config.Table.Home(home); !found && !known {
		return stream.Failure(false, "cannot find home %q: the directory did not answer (%v)", home, err)
	}
	return nil
}
