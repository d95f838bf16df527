package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// member admits only its own cluster.
type member Cluster

func (m member) Cluster() Cluster { return Cluster(m) }

func (m member) Admit(_ string, theirs Cluster) error {
	if theirs != Cluster(m) {
		return errors.New("a stranger")
	}
	return nil
}

func TestAnotherClusterIsRefused(t *testing.T) {
	f := newFleet(t)
	f.clusters = map[string]Cluster{"a": {"x", 1}, "b": {"y", 1}, "c": {"x", 2}, "d": {"x", 1}}
	a := f.start("a")
	for _, stranger := range []*site{f.start("b"), f.start("c")} {
		require.ErrorContains(t, stranger.peer("a").links[LaneDatagram].dial(), "a stranger")
		for lane := range Lane(laneCount) {
			before := a.handshakes.Load()
			f.eventually(func() bool {
				stranger.Send("a", lane, KindGroup, nil)
				a.Send(stranger.options.Site, lane, KindGroup, nil)
				return a.handshakes.Load() > before+2
			})
		}
		require.Empty(t, stranger.inbox)
	}
	f.pass(f.start("d"), a, LaneLog, "the first to arrive")
}

// learner takes the first incarnation that it meets, as a node does.
type learner struct{ incarnation atomic.Uint64 }

func (l *learner) Cluster() Cluster { return Cluster{"x", l.incarnation.Load()} }

func (l *learner) Admit(_ string, theirs Cluster) error {
	if l.incarnation.CompareAndSwap(0, theirs.Incarnation); theirs.Incarnation != 0 && theirs != l.Cluster() {
		return errors.New("a stranger")
	}
	return nil
}

func TestNodesThatMetWithoutAnIncarnationAreJudgedAgain(t *testing.T) {
	f := newFleet(t)
	start := func(name string, membership *learner) *site {
		return f.startWith(name, func(options Options) (*Transport, error) {
			options.Membership = membership
			return Listen(options)
		})
	}
	var blank, founder, running learner
	a, b := start("a", &blank), start("b", &founder)
	for lane := range Lane(laneCount) {
		f.pass(a, b, lane, "before")
		f.pass(b, a, lane, "and back")
	}
	// One meets a cluster that runs, and the other then founds a second.
	running.incarnation.Store(1)
	founder.incarnation.Store(2)
	f.pass(start("c", &running), a, LaneLog, "of the first cluster")
	for lane := range Lane(laneCount) {
		before := a.handshakes.Load()
		f.eventually(func() bool {
			a.Send("b", lane, KindGroup, nil)
			b.Send("a", lane, KindGroup, nil)
			return a.handshakes.Load() > before+2
		})
	}
	require.Empty(t, a.inbox)
	require.Empty(t, b.inbox)
}

func TestAnotherReleaseIsRefused(t *testing.T) {
	const released = protocolFamily + "2"
	f := newFleet(t)
	a, keyring := f.start("a"), f.keyring("old")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	f.addrs["old"] = listener.Addr().String()
	f.publish()

	// Each end of each connection runs beside the other.
	answers := make(chan error, 1)
	go func() {
		raw, err := listener.Accept()
		if err == nil {
			defer raw.Close()
			err = tls.Server(raw, keyring.AcceptConfig(released)).Handshake()
		}
		answers <- err
	}()
	require.ErrorIs(t, a.peer("old").links[LaneLog].dial(), errOtherRelease)
	require.ErrorContains(t, <-answers, protocol)

	incoming, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer incoming.Close()
	go func() {
		_, err := tls.Dial("tcp", incoming.Addr().String(), keyring.DialConfig("a", released))
		answers <- err
	}()
	raw, err := incoming.Accept()
	require.NoError(t, err)
	require.ErrorIs(t, a.accept(raw.(*net.TCPConn)), errOtherRelease)
	require.ErrorContains(t, <-answers, "no application protocol")

	packet := make([]byte, 64)
	packet[0] = releasedPacketVersion
	require.Equal(t, otherRelease, a.receiveDatagram(packet, netip.Addr{}))
}

func TestDatagramsFollowAName(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs several loopback addresses")
	}
	f := newFleet(t)
	var published atomic.Pointer[netip.Addr]
	published.Store(new(netip.MustParseAddr(loopbackHost(9))))
	a := f.startWith("a", func(options Options) (*Transport, error) {
		transport, err := Listen(options)
		if err == nil {
			transport.lookup = func(context.Context, string, string) ([]netip.Addr, error) {
				return []netip.Addr{*published.Load()}, nil
			}
			transport.dial = func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
		}
		return transport, err
	})
	moved := f.start("moved")
	host, port, _ := net.SplitHostPort(f.addrs["moved"])
	f.addrs["moved"] = net.JoinHostPort("moved.invalid", port)
	f.publish()

	// The key is agreed while the name still has the old address.
	f.pass(moved, a, LaneDatagram, "hello")
	f.sendingKey(a, "moved")
	published.Store(new(netip.MustParseAddr(host)))
	f.eventually(func() bool {
		a.Send("moved", LaneDatagram, KindGroup, nil)
		a.eachLink((*link).follow)
		return len(moved.inbox) > 0
	})
}
