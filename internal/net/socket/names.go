package socket

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// freshPatience is how long a lookup may take before the name's last addresses stand in for it.
	freshPatience = 200 * time.Millisecond
	// nextAddressAfter is how long one of a name's addresses is tried alone.
	nextAddressAfter = 250 * time.Millisecond
)

// System resolves names as the operating system does.
var System = NewNames(net.DefaultResolver.LookupNetIP)

// LookupFunc is the form of [net.Resolver.LookupNetIP].
type LookupFunc func(ctx context.Context, network, host string) ([]netip.Addr, error)

// DialFunc is the form of [net.Dialer.DialContext].
type DialFunc func(ctx context.Context, network, addr string) (net.Conn, error)

// Names keeps slow name servers from failing connections. A resolver waits 5 s for a dead server
// before it asks the next, which is longer than a dial may take. So a lookup outlives its callers,
// and each name keeps its last addresses.
type Names struct {
	lookup LookupFunc
	mu     sync.Mutex
	hosts  map[string]*name
}

type name struct {
	// addrs is the last answer, and err says why the last lookup gave none.
	addrs []netip.Addr
	err   error
	// pending is closed when the lookup that began then ends. It is nil if none is under way.
	pending chan struct{}
	began   time.Time
}

// NewNames returns names that lookup resolves.
func NewNames(lookup LookupFunc) *Names { return &Names{lookup: lookup, hosts: map[string]*name{}} }

// Lookup returns a host's addresses, which the caller must not change.
func (n *Names) Lookup(ctx context.Context, _, host string) ([]netip.Addr, error) {
	n.mu.Lock()
	known := n.hosts[host]
	if known == nil {
		known = &name{}
		n.hosts[host] = known
	}
	if known.pending == nil {
		known.pending, known.began = make(chan struct{}), time.Now()
		go n.refresh(host, known)
	}
	pending := known.pending
	var overdue <-chan time.Time
	if known.addrs != nil {
		overdue = time.After(freshPatience - time.Since(known.began))
	}
	n.mu.Unlock()

	select {
	case <-pending:
	case <-overdue:
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: "the name server has not answered yet", Name: host, IsTimeout: true}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if known.addrs == nil {
		return nil, known.err
	}
	return known.addrs, nil
}

// refresh is bounded by the resolver's own limits.
func (n *Names) refresh(host string, known *name) {
	addrs, err := n.lookup(context.Background(), "ip", host)
	n.mu.Lock()
	defer n.mu.Unlock()
	if failure, _ := errors.AsType[*net.DNSError](err); err == nil || failure != nil && failure.IsNotFound {
		known.addrs = addrs
	}
	close(known.pending)
	known.err, known.pending = err, nil
}

// Awaited reports whether the first lookup of an address's host is still under way.
func (n *Names) Awaited(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	n.mu.Lock()
	defer n.mu.Unlock()
	known := n.hosts[host]
	return known != nil && known.addrs == nil && known.err == nil
}

// Resolving returns a dial that gives dial only IP addresses. The first to connect wins.
func (n *Names) Resolving(dial DialFunc) DialFunc {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		host, port, err := net.SplitHostPort(addr)
		if _, notIP := netip.ParseAddr(host); err != nil || host == "" || notIP == nil {
			return dial(ctx, network, addr)
		}
		addrs, err := n.Lookup(ctx, "ip", host)
		if err != nil {
			return nil, &net.OpError{Op: "dial", Net: network, Err: err}
		}
		return dialAny(ctx, addrs, func(ctx context.Context, ip netip.Addr) (net.Conn, error) {
			return dial(ctx, network, net.JoinHostPort(ip.Unmap().String(), port))
		})
	}
}

// dialAny tries the first address, and the others once it has failed or is overdue.
func dialAny(ctx context.Context, addrs []netip.Addr, dial func(context.Context, netip.Addr) (net.Conn, error)) (net.Conn, error) {
	if len(addrs) == 1 {
		return dial(ctx, addrs[0])
	}
	return Hedge(ctx, nextAddressAfter, true,
		func(ctx context.Context) (net.Conn, error) { return dial(ctx, addrs[0]) },
		func(ctx context.Context) (net.Conn, error) { return dialAny(ctx, addrs[1:], dial) })
}
