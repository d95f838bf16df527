// Package probe asks sites directly how they and their replicas are. It needs no group to have a
// majority, so it works when it is needed most.
package probe

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/shared/release"
	"example.com/kestrel/internal/wire"
)

const (
	// probeTimeout leaves time for a TLS handshake with the far side of the world.
	probeTimeout = 2 * time.Second
	// leaderPatience is how long a group's last leader has to answer before its other sites are asked.
	leaderPatience = 400 * time.Millisecond
)

// Prober sends probes and answers them. It is safe for concurrent use.
type Prober struct {
	// Disk and DiskUnbroken answer AskDisks. They are set before the first call of Receive.
	Disk         uint64
	DiskUnbroken bool
	// Offers, if it is set by then, takes the founders' disks that another site knows of, and returns those that this one does.
	Offers func(heard ...*wire.FounderDisk) []*wire.FounderDisk
	// Room, if it is set by then, describes the site's disk.
	DiskSpace func() *wire.Echo_Room
	// Meters and Survey, if they are set by then, answer ReadMeters and FetchSurvey.
	Meters func() *wire.Meters
	Survey func(group.ID) *wire.Survey

	network  transport.Network
	roster   group.Roster
	replicas func() []*wire.ReplicaStatus
	bbr      bool
	version  string

	mu      sync.Mutex
	waiting map[uint64]chan *wire.Echo
	leaders map[group.ID]string
}

// New returns a prober that is fed by Receive, and tells others of these local replicas.
func New(network transport.Network, roster group.Roster, replicas func() []*wire.ReplicaStatus, bbr bool) *Prober {
	return &Prober{
		network: network, roster: roster, replicas: replicas, bbr: bbr, version: release.Name(),
		waiting: map[uint64]chan *wire.Echo{}, leaders: map[group.ID]string{},
		Offers: func(...*wire.FounderDisk) []*wire.FounderDisk { return nil },
	}
}

// Receive handles the probe or echo in a message.
func (p *Prober) Receive(from string, message *wire.DirectoryMessage) {
	switch probe := message.Probe; {
	case probe.GetDatagram():
		echo := &wire.Echo{Id: probe.Id, Padding: probe.Padding}
		p.network.Send(from, transport.LaneDatagram, transport.KindDirectory, wire.Encode(&wire.DirectoryMessage{Echo: echo}))
	case probe.GetInspect() != nil:
		go p.inspectFor(from, probe)
	case len(probe.GetFormatsOf()) > 0:
		go p.askFormatsFor(from, probe)
	case probe.GetTimeSite() != "":
		go p.timeFor(from, probe)
	case probe != nil:
		echo := &wire.Echo{Id: probe.Id, Bbr: p.bbr, Version: p.version, NewestFormat: uint32(replica.CurrentFormat)}
		for _, status := range p.replicas() {
			if status.Group == probe.Group {
				echo.Status = status
			}
			if probe.Groups && (status.Applied > 0 || status.Opening) {
				echo.Groups = append(echo.Groups, status.Group)
			}
		}
		if p.DiskSpace != nil {
			echo.Room = p.DiskSpace()
		}
		p.addCapacity(probe, echo)
		if probe.Disk {
			echo.Disk, echo.DiskUnbroken, echo.Offered = p.Disk, p.DiskUnbroken, p.Offers(probe.Offered...)
		}
		p.network.Send(from, laneOf(probe), transport.KindDirectory, wire.Encode(&wire.DirectoryMessage{Echo: echo}))
	}
	if echo := message.Echo; echo != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		if answer := p.waiting[echo.Id]; answer != nil {
			answer <- echo
			delete(p.waiting, echo.Id)
		}
	}
}

// laneOf spares a group's founders a handshake: they will need a connection for their log anyway.
func laneOf(probe *wire.Probe) transport.Lane {
	if probe.Disk {
		return transport.LaneLog
	}
	return transport.LaneRequest
}

// Probe returns a site's echo, or nil if it does not answer in time.
func (p *Prober) Probe(ctx context.Context, site string, id group.ID) *wire.Echo {
	return p.ask(ctx, site, &wire.Probe{Group: uint64(id)})
}

// AskDisks is like ProbeAll, and the echoes have the IDs of the sites' disks.
func (p *Prober) AskDisks(ctx context.Context, sites []string) []*wire.Echo {
	return p.askAll(ctx, sites, &wire.Probe{Disk: true, Offered: p.Offers()})
}

// await numbers a probe, and returns where its echo will come.
func (p *Prober) await(probe *wire.Probe) (answer chan *wire.Echo, forget func()) {
	answer, probe.Id = make(chan *wire.Echo, 1), rand.Uint64()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting[probe.Id] = answer
	return answer, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.waiting, probe.Id)
	}
}

func (p *Prober) ask(ctx context.Context, site string, probe *wire.Probe) *wire.Echo {
	answer, forget := p.await(probe)
	defer forget()
	timeout := probeTimeout
	if probe.Inspect != nil || len(probe.FormatsOf) > 0 || probe.TimeSite != "" {
		timeout += inspectionTimeout
	}
	if !p.network.Send(site, laneOf(probe), transport.KindDirectory, wire.Encode(&wire.DirectoryMessage{Probe: probe})) {
		return nil
	}
	select {
	case echo := <-answer:
		return echo
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	return nil
}

// Sighting is what a group's sites said about it.
type Sighting struct {
	// Status is the leader's, or else that of the replica with the latest membership. It is nil
	// if no replica answered.
	Status *wire.ReplicaStatus
	// Echoes holds the answers by site. If there is a leader, other sites may not have been asked.
	Echoes map[string]*wire.Echo
}

// Inspect looks for a group's leader among the sites that the directory and the roster name.
func (p *Prober) Inspect(ctx context.Context, quorum *wire.Quorum) Sighting {
	return p.inspect(ctx, quorum, p.Probe)
}

func (p *Prober) inspect(ctx context.Context, quorum *wire.Quorum, probe func(context.Context, string, group.ID) *wire.Echo) Sighting {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		site string
		echo *wire.Echo
	}
	id, answers, asked := group.ID(quorum.Group), make(chan answer), map[string]bool{"": true}
	pending := 0
	ask := func(sites ...string) {
		for _, site := range sites {
			if !asked[site] {
				asked[site] = true
				pending++
				go func() {
					select {
					case answers <- answer{site, probe(ctx, site, id)}:
					case <-ctx.Done():
					}
				}()
			}
		}
	}
	known, _ := p.roster.Voters(id)
	sites := slices.Concat(quorum.Desired, quorum.Voters, known)
	p.mu.Lock()
	leader, seen := p.leaders[id]
	p.mu.Unlock()
	if !seen {
		leader = sites[0]
	}
	ask(leader)

	sighting := Sighting{Echoes: map[string]*wire.Echo{}}
	for patience := time.After(leaderPatience); pending > 0; {
		select {
		case <-ctx.Done():
			return sighting
		case <-patience:
		case got := <-answers:
			pending--
			status := got.echo.GetStatus()
			if got.echo != nil {
				sighting.Echoes[got.site] = got.echo
			}
			if status.GetLeading() {
				p.mu.Lock()
				p.leaders[id] = got.site
				p.mu.Unlock()
				sighting.Status = status
				return sighting
			}
			if status != nil && status.MembersIndex >= sighting.Status.GetMembersIndex() {
				sighting.Status = status
			}
			ask(status.GetLeader())
		}
		ask(sites...)
	}
	return sighting
}

// InspectAll inspects groups at the same time, and returns their sightings in order.
func (p *Prober) InspectAll(ctx context.Context, quorums []*wire.Quorum) []Sighting {
	sightings := make([]Sighting, len(quorums))
	var all sync.WaitGroup
	for i, quorum := range quorums {
		all.Go(func() { sightings[i] = p.Inspect(ctx, quorum) })
	}
	all.Wait()
	return sightings
}

// ProbeAll probes sites at the same time, and returns their echoes in order.
func (p *Prober) ProbeAll(ctx context.Context, sites []string) []*wire.Echo {
	return p.askAll(ctx, sites, &wire.Probe{})
}

// FindReplicas lists, by group, those of some sites that have a replica, whether or not any map names them, and those that do not answer.
func (p *Prober) FindReplicas(ctx context.Context, sites []string) (found map[group.ID][]string, silent []string) {
	found = map[group.ID][]string{}
	for i, echo := range p.askAll(ctx, sites, &wire.Probe{Groups: true}) {
		if echo == nil {
			silent = append(silent, sites[i])
		}
		for _, id := range echo.GetGroups() {
			found[group.ID(id)] = append(found[group.ID(id)], sites[i])
		}
	}
	return found, silent
}

func (p *Prober) askAll(ctx context.Context, sites []string, question *wire.Probe) []*wire.Echo {
	echoes := make([]*wire.Echo, len(sites))
	var all sync.WaitGroup
	for i, site := range sites {
		all.Go(func() { echoes[i] = p.ask(ctx, site, proto.CloneOf(question)) })
	}
	all.Wait()
	return echoes
}
