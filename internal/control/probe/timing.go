package probe

import (
	"context"
	"time"

	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/wire"
)

// RoundTrip has one site time an exchange with another, and reports whether both answered.
func (p *Prober) RoundTrip(ctx context.Context, from, to string) (time.Duration, bool) {
	echo := p.ask(ctx, from, &wire.Probe{TimeSite: to})
	return time.Duration(echo.GetRoundTripUs()) * time.Microsecond, echo != nil && echo.RoundTripUs != nil
}

// timeFor times the second of two probes, since the first may have to connect.
func (p *Prober) timeFor(asker string, probe *wire.Probe) {
	answer := &wire.Echo{Id: probe.Id}
	if p.Probe(context.Background(), probe.TimeSite, 0) != nil {
		if began := time.Now(); p.Probe(context.Background(), probe.TimeSite, 0) != nil {
			answer.RoundTripUs = new(uint32(time.Since(began).Microseconds()))
		}
	}
	p.network.Send(asker, laneOf(probe), transport.KindDirectory, wire.Encode(&wire.DirectoryMessage{Echo: answer}))
}
