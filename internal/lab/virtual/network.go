package virtual

import (
	"errors"
	"net/netip"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/lab/agenda"
	"example.com/kestrel/internal/lab/testnet"
	"example.com/kestrel/internal/net/socket"
)

const firstFreePort = 20000

// Network stands in for the kernel's. One lock guards all of it.
type Network struct {
	// Links sets the delays and the faults.
	Links *testnet.Model

	mu        sync.Mutex
	listeners map[netip.AddrPort]*listener
	sockets   map[netip.AddrPort]*packets
	lastPort  uint16
	sent      map[netip.Addr]*Sent
	// drops is the firewall, or nil.
	drops func(testnet.Packet) bool

	began  time.Time
	events agenda.Agenda[func()]
	// alarm rings at the time of the first event.
	alarm *time.Timer
}

// Sent counts the packets that have left an address, whether or not they arrived, with their headers.
type Sent struct{ Datagrams, Streams testnet.Traffic }

// Since subtracts an earlier count.
func (s Sent) Since(earlier Sent) Sent {
	less := func(now, then testnet.Traffic) testnet.Traffic {
		return testnet.Traffic{Packets: now.Packets - then.Packets, Bytes: now.Bytes - then.Bytes}
	}
	return Sent{less(s.Datagrams, earlier.Datagrams), less(s.Streams, earlier.Streams)}
}

// NewNetwork makes package socket use a network in memory from now on, so a test has only one.
func NewNetwork(roundTrips testnet.Matrix) (*Network, error) {
	if !Available {
		return nil, errors.New("virtual machines run only inside virtualtest.Test")
	}
	links, err := testnet.NewModel(roundTrips)
	if err != nil {
		return nil, err
	}
	n := &Network{
		Links: links, listeners: map[netip.AddrPort]*listener{}, sockets: map[netip.AddrPort]*packets{},
		sent: map[netip.Addr]*Sent{}, began: time.Now(), alarm: time.NewTimer(0),
	}
	socket.Virtual, vfs.Default = n, pebbleFiles{vfs.Default}
	go n.run()
	return n, nil
}

// SetFirewall drops, as they set out, the packets for which drops is true. It is called under the network's lock.
func (n *Network) SetFirewall(drops func(testnet.Packet) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.drops = drops
}

// SentBy reads an address's counters.
func (n *Network) SentBy(addr netip.Addr) Sent {
	n.mu.Lock()
	defer n.mu.Unlock()
	return *n.counters(addr)
}

func (n *Network) counters(addr netip.Addr) *Sent {
	if n.sent[addr] == nil {
		n.sent[addr] = &Sent{}
	}
	return n.sent[addr]
}

func (n *Network) now() time.Duration { return time.Since(n.began) }

// after runs an event under the lock, which the caller holds.
func (n *Network) after(wait time.Duration, event func()) {
	at := n.now() + wait
	if !n.events.Due(at) {
		n.alarm.Reset(wait)
	}
	n.events.Add(at, event)
}

func (n *Network) run() {
	for range n.alarm.C {
		n.mu.Lock()
		for now := n.now(); n.events.Due(now); {
			_, event := n.events.Next()
			event()
		}
		if at, exists := n.events.First(); exists {
			n.alarm.Reset(at - n.now())
		}
		n.mu.Unlock()
	}
}

// carry sends a packet with so many bytes of payload. Unless it is lost, arrive runs when it gets there.
func (n *Network) carry(from, to netip.Addr, protocol testnet.Protocol, payload int, arrive func()) {
	traffic := &n.counters(from).Streams
	if protocol == testnet.UDP {
		traffic = &n.counters(from).Datagrams
	}
	packet := testnet.Packet{From: from, To: to, Protocol: protocol, Bytes: uint64(protocol.HeaderBytes() + payload)}
	traffic.Packets++
	traffic.Bytes += packet.Bytes
	if n.drops != nil && n.drops(packet) {
		return
	}
	if delay, leaves := n.Links.Send(packet); leaves {
		n.after(delay, func() {
			if n.Links.Deliver(packet) {
				arrive()
			}
		})
	}
}

// wakeAt lets those who wait for a deadline see that it has passed.
func (n *Network) wakeAt(deadline time.Time, waiters *sync.Cond) {
	if !deadline.IsZero() {
		n.after(max(time.Until(deadline), 0), waiters.Broadcast)
	}
}

func (n *Network) freePort(at netip.Addr) netip.AddrPort {
	for {
		n.lastPort = max(n.lastPort+1, firstFreePort)
		if addr := netip.AddrPortFrom(at, n.lastPort); n.sockets[addr] == nil {
			return addr
		}
	}
}

// owner is the process that opened a socket, or nil.
type owner struct{ process *Process }

func (o *owner) adopt(p *Process, socket interface{ Close() error }) {
	if o.process = p; p != nil {
		p.own(o, socket)
	}
}

func (o *owner) release() {
	if o.process != nil {
		o.process.disown(o)
	}
}
