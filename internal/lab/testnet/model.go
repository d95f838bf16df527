package testnet

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"time"
)

// localDelay is what a packet takes when no router holds it up.
const localDelay = 50 * time.Microsecond

// Model is a Network that only works out what would become of each packet. Its user moves them.
// It needs no privilege, and has no place for a program to run in.
type Model struct {
	*Network
	stats   Stats
	uplinks map[netip.Addr]*modelUplink
}

type modelUplink struct {
	bandwidth Bandwidth
	queue     linkQueue
}

// Protocol is that of a packet.
type Protocol bool

// The protocols.
const (
	TCP Protocol = false
	UDP Protocol = true
)

// HeaderBytes counts the IP header too.
func (p Protocol) HeaderBytes() int {
	if p == UDP {
		return 28
	}
	return 52
}

// Packet is what a Model knows of one.
type Packet struct {
	From, To netip.Addr
	Protocol Protocol
	Bytes    uint64
}

// NewModel is New for a Model.
func NewModel(roundTrips Matrix) (*Model, error) {
	m := &Model{Network: &Network{conditions: conditions{RoundTrips: roundTrips, faults: noFaults()}}, uplinks: map[netip.Addr]*modelUplink{}}
	for range roundTrips {
		m.regions = append(m.regions, modelParts{m})
	}
	m.router = modelParts{m}
	return m, roundTrips.validate()
}

// ObserverOf is the observer of an address's region.
func (m *Model) ObserverOf(addr netip.Addr) netip.Addr {
	region, _ := regionOf(addr, len(m.regions))
	return ObserverAddr(max(region, 0))
}

// ends reports whether a packet passes the router, as the namespaces' rules would decide.
func (m *Model) ends(p Packet) (from, to endpoint, routed bool) {
	from, _ = m.locate(p.From)
	to, _ = m.locate(p.To)
	c := &m.conditions
	if from.region != to.region {
		return from, to, true
	}
	betweenSites := p.From != p.To && sitesOf(from.region).Contains(p.From) && sitesOf(to.region).Contains(p.To)
	return from, to, betweenSites && (c.SiteRoundTrip > 0 || c.impairs(from, to) || c.Isolated[p.From] || c.Isolated[p.To] || c.SiteCuts[p.From][p.To])
}

// Send returns how long a packet that sets out now takes, or false if it is dropped.
func (m *Model) Send(p Packet) (delay time.Duration, leaves bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := &m.conditions
	from, to, routed := m.ends(p)
	if uplink := m.uplinks[p.From]; uplink != nil && p.To != p.From && p.To != ObserverAddr(from.region) {
		if delay, leaves = uplink.queue.join(p.Bytes, uplink.bandwidth, uplink.bandwidth.timeFor(uint64(uplink.bandwidth.queueBytes()))); !leaves {
			m.stats.UplinkDrops++
			return 0, false
		}
	}
	if !routed {
		return delay + localDelay, true
	}
	if c.blocks(from, to) {
		m.stats.Cut++
		return 0, false
	}
	held, arrives := c.cross(from, to, p.Bytes)
	if !arrives || rand.Float64() < c.Loss {
		m.stats.Lost++
		return 0, false
	}
	return delay + held + max(c.oneWay(from.region, to.region), localDelay), true
}

// Deliver reports whether a packet whose time has come finds its target still on the network.
func (m *Model) Deliver(p Packet) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	_, to, routed := m.ends(p)
	switch {
	case !routed:
	case m.conditions.down(to):
		m.stats.Cut++
		return false
	case p.Protocol == UDP:
		m.stats.UDP.add(Traffic{1, p.Bytes})
	default:
		m.stats.TCP.add(Traffic{1, p.Bytes})
	}
	return true
}

// modelParts stands in for a Model's regions and router.
type modelParts struct{ model *Model }

func (p modelParts) limit(_ int, site netip.Addr, bandwidth Bandwidth) error {
	if p.model.uplinks[site] == nil {
		p.model.uplinks[site] = &modelUplink{bandwidth: bandwidth}
	}
	return nil
}

func (p modelParts) exchange(*conditions) (Stats, error) { return p.model.stats, nil }
func (modelParts) enter() (func(), error)                { return nil, errors.ErrUnsupported }
func (modelParts) divert(_, _ netip.Prefix) error        { return nil }
func (modelParts) exempt(_, _ netip.Prefix) error        { return nil }
func (modelParts) separate(netip.Prefix) error           { return nil }
func (modelParts) clearRules() error                     { return nil }
func (modelParts) disableOffloads() error                { return nil }
func (modelParts) dropped() (uint64, error)              { return 0, nil }
func (modelParts) congested() (uint64, error)            { return 0, nil }
func (modelParts) close()                                {}
func (modelParts) stop()                                 {}
