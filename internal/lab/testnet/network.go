package testnet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"sync"
	"syscall"
)

// ErrUnavailable means that this system or user cannot create a test network.
var ErrUnavailable = errors.New("the test network needs Linux, root and /dev/net/tun")

// Network is a running test network. It is safe for concurrent use.
type Network struct {
	regions []regionPart
	router  routerPart

	mu         sync.Mutex
	conditions conditions
	closed     bool
}

// regionPart is a namespace, or its stand-in in a Model.
type regionPart interface {
	enter() (leave func(), err error)
	divert(from, to netip.Prefix) error
	exempt(from, to netip.Prefix) error
	separate(sites netip.Prefix) error
	clearRules() error
	disableOffloads() error
	limit(region int, site netip.Addr, bandwidth Bandwidth) error
	dropped() (uint64, error)
	congested() (uint64, error)
	close()
}

// routerPart is a process, or its stand-in in a Model.
type routerPart interface {
	exchange(*conditions) (Stats, error)
	stop()
}

// Available says whether New can work here.
func Available() bool { return available() }

var available = sync.OnceValue(func() bool {
	probe, err := newNamespace(0, 1)
	if err != nil {
		return false
	}
	probe.close()
	return true
})

// New creates one region for each row of the matrix, with no loss, jitter or fault. Its router is
// sized for a fleet that fills the machine.
func New(roundTrips Matrix) (*Network, error) { return create(roundTrips, queuesPerRegion) }

// NewSmall is New for a fleet of a few cores that shares the machine. Its router has one worker for
// each region, since every worker wakes each millisecond, ahead of all other programs.
func NewSmall(roundTrips Matrix) (*Network, error) {
	return create(roundTrips, func(int) int { return 1 })
}

func create(roundTrips Matrix, queues func(regions int) int) (*Network, error) {
	if err := roundTrips.validate(); err != nil {
		return nil, err
	}
	n := &Network{conditions: conditions{RoundTrips: roundTrips, faults: noFaults()}}
	if err := n.build(queues(len(roundTrips))); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

func (n *Network) build(queues int) error {
	var spaces []*namespace
	for region := range n.conditions.RoundTrips {
		space, err := newNamespace(region, queues)
		if err != nil {
			return fmt.Errorf("create region %d: %w", region, err)
		}
		spaces, n.regions = append(spaces, space), append(n.regions, space)
	}
	started, err := startRouter(spaces)
	if err != nil {
		return err
	}
	n.router = started
	_, err = n.router.exchange(&n.conditions)
	return err
}

// Close stops the router. A region's namespace goes once the last program in it has ended.
func (n *Network) Close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.closed {
		return
	}
	n.closed = true
	if n.router != nil {
		n.router.stop()
	}
	for _, region := range n.regions {
		region.close()
	}
}

// DisableOffloads has the router carry each TCP segment by itself, as a tunnel or a plain network card does. Otherwise
// a run of segments arrives at once, and is acknowledged once.
func (n *Network) DisableOffloads() (err error) {
	for _, region := range n.regions {
		err = errors.Join(err, region.disableOffloads())
	}
	return err
}

// Do runs f inside a region. Sockets that f opens stay there for life; goroutines that it starts
// are outside.
func (n *Network) Do(region int, f func() error) error {
	leave, err := n.enter(region)
	if err != nil {
		return err
	}
	defer leave()
	return f()
}

// Start starts a command inside a region. It is killed if this process dies.
func (n *Network) Start(region int, cmd *exec.Cmd) error {
	dieWithParent(cmd)
	return n.Do(region, cmd.Start)
}

// Dial connects from a region's observer to an IP address and port.
func (n *Network) Dial(ctx context.Context, region int, network, address string) (net.Conn, error) {
	if _, err := netip.ParseAddrPort(address); err != nil {
		return nil, fmt.Errorf("dial %q: %w", address, err)
	}
	leave, err := n.enter(region)
	if err != nil {
		return nil, err
	}
	leave = sync.OnceFunc(leave)
	defer leave()
	// Leaving as soon as the socket exists keeps a slow dial from holding a thread.
	dialer := net.Dialer{Control: func(string, string, syscall.RawConn) error {
		leave()
		return nil
	}}
	return dialer.DialContext(ctx, network, address)
}

// DialContext connects to an address from inside its own region, so it meets no delay and no
// fault. It fits http.Transport.
func (n *Network) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	target, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, fmt.Errorf("dial %q: %w", address, err)
	}
	site, err := n.locate(target.Addr())
	if err != nil {
		return nil, err
	}
	return n.Dial(ctx, site.region, network, address)
}

// Stats reads the counters.
func (n *Network) Stats() (Stats, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.closed {
		return Stats{}, net.ErrClosed
	}
	stats, err := n.router.exchange(&n.conditions)
	if err != nil {
		return Stats{}, err
	}
	for _, region := range n.regions {
		dropped, err := region.dropped()
		congested, uplinkErr := region.congested()
		if err := errors.Join(err, uplinkErr); err != nil {
			return Stats{}, err
		}
		stats.Overflow += dropped
		stats.UplinkDrops += congested
	}
	return stats, nil
}

func (n *Network) enter(region int) (leave func(), err error) {
	if err := n.checkRegions(region); err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.closed {
		return nil, net.ErrClosed
	}
	return n.regions[region].enter()
}

func (n *Network) checkRegions(regions ...int) error {
	for _, region := range regions {
		if region < 0 || region >= len(n.regions) {
			return fmt.Errorf("no region %d in a test network of %d", region, len(n.regions))
		}
	}
	return nil
}

func (n *Network) locate(addr netip.Addr) (endpoint, error) {
	region, ok := regionOf(addr, len(n.regions))
	if !ok {
		return endpoint{}, fmt.Errorf("%s is not on the test network", addr)
	}
	return endpoint{region, addr}, nil
}
