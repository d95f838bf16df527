package transport

import (
	"context"
	"net"
	"net/netip"
	"strconv"
	"time"
)

const (
	resolveTimeout = 2 * time.Second
	// The name of a peer that is sent datagrams and sends none is looked up once in so many sweeps.
	silentSweeps = 6
)

// target is where a peer's datagrams go. A stream looks its peer up with every dial, but a key
// outlives the address that it was agreed at. The lock of the peer's datagram link guards it.
type target struct {
	// addr is what the topology's address, advertised, last resolved to.
	addr       netip.AddrPort
	advertised string
	// seen is where the peer last proved to be. It only chooses among the name's addresses, because
	// behind NAT it may be none of them.
	seen netip.Addr
	// used is set by a datagram to the peer. unanswered counts the sweeps that found it so since
	// the last one from the peer.
	used       bool
	unanswered int
	resolving  bool
	// from is the port that datagrams leave from, or nil for the peer port. echoed says that a probe from it
	// has come back since the last probes and the last key.
	from   *port
	echoed bool
}

// unproven reports whether datagrams are sent with no sign that they arrive: none was echoed, or the peer
// has been silent for a whole sweep.
func (t *target) unproven() bool { return t.used && (!t.echoed || t.unanswered > 0) }

func (t *target) hear(from netip.Addr) { t.seen, t.unanswered = from.Unmap().WithZone(""), 0 }

// suspect is called once in each sweep, and reports whether the peer may have moved.
func (t *target) suspect() bool {
	if !t.used {
		return false
	}
	t.used = false
	t.unanswered++
	return t.seen != t.addr.Addr().Unmap().WithZone("") || t.unanswered%silentSweeps == 2
}

// follow looks a peer's name up again if it may have moved.
func (l *link) follow() {
	if l.lane != LaneDatagram {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	t, to := l.transport, &l.peer.keys.target
	if !to.suspect() || to.resolving {
		return
	}
	before := *to
	to.resolving = t.spawn(func() {
		addr, err := t.resolve(before.advertised, before.seen, before.addr.Addr())
		l.mu.Lock()
		defer l.mu.Unlock()
		// A handshake meanwhile knows better.
		if to.resolving = false; err == nil && to.addr == before.addr && addr != to.addr {
			to.addr = addr
			t.options.Log.Info("a peer has a new address", "peer", l.peer.name, "addr", addr.String())
		}
	})
}

// resolve chooses among a host's addresses the one that it was seen at, else the one in use, else
// one of the family that it was seen in.
func (t *Transport) resolve(advertised string, seen, inUse netip.Addr) (netip.AddrPort, error) {
	if literal, err := netip.ParseAddrPort(advertised); err == nil {
		return literal, nil
	}
	host, service, err := net.SplitHostPort(advertised)
	if err != nil {
		return netip.AddrPort{}, err
	}
	port, err := strconv.ParseUint(service, 10, 16)
	if err != nil {
		return netip.AddrPort{}, err
	}
	ctx, cancel := context.WithTimeout(t.ctx, resolveTimeout)
	defer cancel()
	addrs, err := t.lookup(ctx, "ip", host)
	if err != nil {
		return netip.AddrPort{}, err
	}
	merit := func(addr netip.Addr) int {
		switch {
		case addr == seen.Unmap():
			return 3
		case addr == inUse.Unmap():
			return 2
		case addr.Is4() == seen.Unmap().Is4():
			return 1
		}
		return 0
	}
	best := addrs[0].Unmap()
	for _, addr := range addrs {
		if addr = addr.Unmap(); merit(addr) > merit(best) {
			best = addr
		}
	}
	return netip.AddrPortFrom(best, uint16(port)), nil
}
