package transport

import (
	"encoding/binary"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// translator passes one site's datagrams on to another, if it likes the port that they left from.
type translator struct {
	passes  atomic.Pointer[func(port uint16) bool]
	dropped atomic.Int64
}

func (f *fleet) translate(from, to *site, passes func(port uint16) bool) *translator {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(f, err)
	f.Cleanup(func() { conn.Close() })
	between, onward := &translator{}, netip.MustParseAddrPort(f.addrs[to.options.Site])
	between.passes.Store(&passes)
	go func() {
		buffer := make([]byte, maxPacket)
		for {
			n, source, err := conn.ReadFromUDPAddrPort(buffer)
			switch {
			case err != nil:
				return
			case (*between.passes.Load())(source.Port()):
				_, _ = conn.WriteToUDPAddrPort(buffer[:n], onward)
			default:
				between.dropped.Add(1)
			}
		}
	}()
	f.sendingKey(from, to.options.Site)
	l := &from.peer(to.options.Site).links[LaneDatagram]
	l.mu.Lock()
	defer l.mu.Unlock()
	l.peer.keys.target.addr = conn.LocalAddr().(*net.UDPAddr).AddrPort()
	return between
}

// startUnswept runs a site whose sweeps the test makes.
func (f *fleet) startUnswept(name string) *site {
	s := f.prepare(name, Listen)
	s.spawn(s.acceptLoop)
	s.spawn(s.datagramLoop)
	f.Cleanup(func() { s.extra.closeAllBut(nil) })
	return s
}

func (s *site) target(peer string) target {
	l := &s.peer(peer).links[LaneDatagram]
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.peer.keys.target
}

// sendAndSweep sends a datagram of a kind that nobody handles.
func (s *site) sendAndSweep(peer string) {
	s.Send(peer, LaneDatagram, KindSearch, nil)
	s.probePorts()
}

func TestDatagramsLeaveStaleFlowsAndReturnToThePeerPort(t *testing.T) {
	f := newFleet(t)
	a, b := f.startUnswept("a"), f.startUnswept("b")
	f.pass(a, b, LaneDatagram, "before")
	there := f.translate(a, b, func(port uint16) bool { return port != a.socket.number })
	f.translate(b, a, func(port uint16) bool { return port != b.socket.number })
	f.eventually(func() bool {
		a.sendAndSweep("b")
		b.sendAndSweep("a")
		return a.target("b").echoed && b.target("a").echoed
	})
	a.sendAndSweep("b")
	require.Len(t, a.extra.open, 1)
	f.pass(a, b, LaneDatagram, "there")
	f.pass(b, a, LaneDatagram, "back")

	there.passes.Store(new(func(uint16) bool { return true }))
	f.eventually(func() bool {
		a.sendAndSweep("b")
		a.eachLink((*link).follow)
		return len(a.extra.open) <= 1 && a.target("b").from == nil
	})
	f.pass(a, b, LaneDatagram, "after")
}

func TestACutChangesNoPortAndLeaksNone(t *testing.T) {
	f := newFleet(t)
	a, b := f.startUnswept("a"), f.startUnswept("b")
	f.pass(a, b, LaneDatagram, "before")
	firewall := f.translate(a, b, func(uint16) bool { return false })
	const sweeps = 10
	for range sweeps {
		a.sendAndSweep("b")
		require.Len(t, a.extra.open, 1)
	}
	f.eventually(func() bool { return firewall.dropped.Load() == 3*sweeps })
	firewall.passes.Store(new(func(port uint16) bool { return port == a.socket.number }))
	f.pass(a, b, LaneDatagram, "at once")
}

func TestAnEchoCountsOnceAndOnlyForThePresentKey(t *testing.T) {
	f := newFleet(t)
	a, b := f.startUnswept("a"), f.startUnswept("b")
	f.pass(a, b, LaneDatagram, "before")
	f.translate(a, b, func(uint16) bool { return false })
	a.sendAndSweep("b")
	before, k, elsewhere := a.target("b"), f.sendingKey(b, "a"), netip.MustParseAddr("127.77.1.1")
	echo := func(keyID uint64, from *port) []byte {
		payload := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, keyID), from.number)
		return k.seal(new([maxPacket]byte), "b", message{kind: kindEcho, payload: payload})
	}
	trial := a.extra.trial.Load()
	require.Equal(t, accepted, a.receiveDatagram(echo(k.id+1, trial), elsewhere))
	require.Equal(t, before, a.target("b"))

	recorded := echo(k.id, trial)
	require.Equal(t, accepted, a.receiveDatagram(recorded, elsewhere))
	require.Same(t, trial, a.target("b").from)
	require.Equal(t, accepted, a.receiveDatagram(echo(k.id, a.socket), elsewhere))
	require.Equal(t, replayed, a.receiveDatagram(recorded, elsewhere))
	require.Nil(t, a.target("b").from)
	require.Equal(t, before.addr, a.target("b").addr)
}
