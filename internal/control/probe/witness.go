package probe

import (
	"context"
	"maps"
	"slices"

	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/wire"
)

// inspectionTimeout bounds an inspection for another site. Every site that it names is waited for in full.
const inspectionTimeout = leaderPatience + probeTimeout + probeTimeout/4

// InspectFrom has another site inspect a group. The echo has the sites that answered it and the status
// of its sighting, and is nil if the witness itself does not answer.
func (p *Prober) InspectFrom(ctx context.Context, witness string, quorum *wire.Quorum) *wire.Echo {
	return p.ask(ctx, witness, &wire.Probe{Inspect: quorum})
}

func (p *Prober) inspectFor(asker string, probe *wire.Probe) {
	if len(probe.Inspect.Voters) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), inspectionTimeout)
	defer cancel()
	sighting := p.Inspect(ctx, probe.Inspect)
	echo := &wire.Echo{Id: probe.Id, Status: sighting.Status, Heard: slices.Collect(maps.Keys(sighting.Echoes))}
	p.network.Send(asker, laneOf(probe), transport.KindDirectory, wire.Encode(&wire.DirectoryMessage{Echo: echo}))
}
