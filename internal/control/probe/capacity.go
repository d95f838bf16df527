package probe

import (
	"context"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// meteredAtOnce bounds the handshakes that a new steward makes together.
const meteredAtOnce = 32

func (p *Prober) addCapacity(probe *wire.Probe, echo *wire.Echo) {
	if probe.Meters && p.Meters != nil {
		echo.Meters = p.Meters()
	}
	if probe.Survey && p.Survey != nil {
		echo.Survey = p.Survey(group.ID(probe.Group))
	}
}

// ReadMeters is like ProbeAll, and the echoes have the sites' meters.
func (p *Prober) ReadMeters(ctx context.Context, sites []string) []*wire.Echo {
	echoes := make([]*wire.Echo, len(sites))
	var all errgroup.Group
	all.SetLimit(meteredAtOnce)
	for i, site := range sites {
		all.Go(func() error {
			if ctx.Err() == nil {
				echoes[i] = p.ask(ctx, site, &wire.Probe{Meters: true})
			}
			return nil
		})
	}
	_ = all.Wait() // None fails.
	return echoes
}

// AskSurvey is like Probe. If the site leads the group, the echo has its survey.
func (p *Prober) AskSurvey(ctx context.Context, site string, id group.ID) *wire.Echo {
	return p.ask(ctx, site, &wire.Probe{Group: uint64(id), Survey: true})
}

// FetchSurvey asks the leader of a region quorum for its survey. If there is none to be had, it returns
// an empty one as long as a site of that region answers, and otherwise nil.
func (p *Prober) FetchSurvey(ctx context.Context, quorum *wire.Quorum, inRegion func(site string) bool) *wire.Survey {
	sighting := p.inspect(ctx, quorum, p.AskSurvey)
	if survey := sighting.Echoes[sighting.Status.GetLeader()].GetSurvey(); survey != nil {
		return survey
	}
	for site := range sighting.Echoes {
		if inRegion(site) {
			return &wire.Survey{}
		}
	}
	return nil
}
