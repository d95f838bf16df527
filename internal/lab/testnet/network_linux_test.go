package testnet

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"testing"
	"time"
)

const patience = 20 * time.Second

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(t testing.TB, roundTrips Matrix) *Network {
	t.Helper()
	if !Available() {
		t.Skip(ErrUnavailable)
	}
	n, err := New(roundTrips)
	must(t, err)
	t.Cleanup(n.Close)
	return n
}

// await waits for the router's counters to satisfy a condition.
func await(t testing.TB, n *Network, done func(Stats) bool) Stats {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(time.Millisecond) {
		stats, err := n.Stats()
		must(t, err)
		if done(stats) {
			return stats
		}
		if time.Now().After(deadline) {
			t.Fatalf("the counters stayed at %+v", stats)
		}
	}
}

func listenUDP(t testing.TB, n *Network, addr netip.Addr) (socket *net.UDPConn) {
	t.Helper()
	site, err := n.locate(addr)
	must(t, err)
	must(t, n.Do(site.region, func() (err error) {
		socket, err = net.ListenUDP("udp4", &net.UDPAddr{IP: addr.AsSlice()})
		return err
	}))
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func listenTCP(t testing.TB, n *Network, region int) (listener net.Listener) {
	t.Helper()
	must(t, n.Do(region, func() (err error) {
		listener, err = net.Listen("tcp4", SiteAddr(region, 0).String()+":0")
		return err
	}))
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func send(t testing.TB, from, to *net.UDPConn, text string) {
	t.Helper()
	_, err := from.WriteTo([]byte(text), to.LocalAddr())
	must(t, err)
}

func expect(t testing.TB, socket *net.UDPConn, text string) {
	t.Helper()
	must(t, socket.SetReadDeadline(time.Now().Add(patience)))
	buffer := make([]byte, 100)
	size, err := socket.Read(buffer)
	must(t, err)
	if got := string(buffer[:size]); got != text {
		t.Fatalf("%s received %q, want %q", socket.LocalAddr(), got, text)
	}
}

func TestFaultsDropExactlyWhatTheyName(t *testing.T) {
	n := start(t, Uniform(3, time.Millisecond))
	addrs := map[byte]netip.Addr{
		'a': SiteAddr(0, 0), 'b': SiteAddr(0, 300), 'o': ObserverAddr(0),
		'x': SiteAddr(1, 0), 'z': SiteAddr(2, 0),
	}
	sockets := map[byte]*net.UDPConn{}
	for name, addr := range addrs {
		sockets[name] = listenUDP(t, n, addr)
	}
	for _, c := range []struct {
		name  string
		fault func() error
		cut   string // Pairs of sender and receiver.
	}{
		{"dark", func() error { return n.Darken(0) }, "ax az bx bz ox oz xa xb xo za zb zo"},
		{"regions", func() error { return n.CutRegions(1, 2) }, "xz zx"},
		{"regions one way", func() error { return n.CutRegionsOneWay(1, 0) }, "xa xb xo"},
		{"isolated", func() error { return n.IsolateSite(addrs['a']) }, "ab ax az ba xa za"},
		{"neighbours", func() error { return n.CutSites(addrs['a'], addrs['b']) }, "ab ba"},
		{"neighbours one way", func() error { return n.CutSitesOneWay(addrs['b'], addrs['a']) }, "ba"},
		{"distant sites", func() error { return n.CutSites(addrs['a'], addrs['x']) }, "ax xa"},
		{"healed", n.Heal, ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			must(t, n.Heal())
			must(t, c.fault())
			must(t, c.fault())
			cut := await(t, n, func(Stats) bool { return true }).Cut
			for from, sender := range sockets {
				for to, receiver := range sockets {
					pair := []byte{from, to}
					send(t, sender, receiver, c.name+string(pair))
					if bytes.Contains([]byte(c.cut), pair) {
						cut++
						await(t, n, func(s Stats) bool { return s.Cut == cut })
					} else {
						expect(t, receiver, c.name+string(pair))
					}
				}
			}
		})
	}
}

func TestPacketsAreNeverEarly(t *testing.T) {
	n := start(t, Reference(5))
	from, to := listenUDP(t, n, SiteAddr(0, 0)), listenUDP(t, n, SiteAddr(4, 0))
	sent := time.Now()
	send(t, from, to, "hello")
	expect(t, to, "hello")
	if took := time.Since(sent); took < 125*time.Millisecond-tick {
		t.Errorf("half of 250 ms took %v", took)
	}
	const headers = 28
	await(t, n, func(s Stats) bool { return s.UDP == Traffic{Packets: 1, Bytes: headers + 5} })
}

func TestStreamSurvivesLossOfSingleSegments(t *testing.T) {
	n := start(t, Uniform(2, 2*time.Millisecond))
	listener := listenTCP(t, n, 1)
	sender, err := n.Dial(t.Context(), 0, "tcp", listener.Addr().String())
	must(t, err)
	receiver, err := listener.Accept()
	must(t, err)
	must(t, errors.Join(n.SetLoss(0.02), n.SetJitter(time.Millisecond)))

	data := make([]byte, 4<<20)
	_, _ = rand.Read(data)
	go func() {
		_, _ = sender.Write(data)
		_ = sender.Close()
	}()
	must(t, receiver.SetDeadline(time.Now().Add(patience)))
	got, err := io.ReadAll(receiver)
	must(t, errors.Join(err, receiver.Close()))
	if !bytes.Equal(got, data) {
		t.Fatalf("received %d bytes that differ from the %d sent", len(got), len(data))
	}
	stats := await(t, n, func(s Stats) bool { return s.TCP.Packets > uint64(len(data)/deviceMTU) })
	if loss := float64(stats.Lost) / float64(stats.Lost+stats.TCP.Packets); loss < 0.007 || loss > 0.04 {
		t.Errorf("lost %.3f of the packets, want 0.02", loss)
	}
	// A part of a run that the receiver rejected would have been sent again.
	if limit := uint64(len(data)) * 5 / 4; stats.TCP.Bytes > limit || stats.Overflow > 0 {
		t.Errorf("%+v: want at most %d bytes and no overflow", stats, limit)
	}
}

func TestObserverReachesADarkRegion(t *testing.T) {
	n := start(t, Reference(2))
	listener := listenTCP(t, n, 0)
	must(t, errors.Join(n.Darken(0), n.IsolateSite(SiteAddr(0, 0))))
	conn, err := n.DialContext(t.Context(), "tcp", listener.Addr().String())
	must(t, err)
	if got := conn.LocalAddr().(*net.TCPAddr).AddrPort().Addr(); got != ObserverAddr(0) {
		t.Errorf("dialled from %s", got)
	}
	must(t, conn.Close())
}

func TestKillLeavesNothing(t *testing.T) {
	const victimVariable = "TESTNET_TEST_VICTIM"
	if os.Getenv(victimVariable) != "" {
		sleeper := exec.Command("sleep", "60")
		sleeper.Stderr = os.Stderr
		must(t, start(t, Reference(2)).Start(1, sleeper))
		fmt.Fprintln(os.Stderr, "ready")
		must(t, sleeper.Wait())
		return
	}
	if !Available() {
		t.Skip(ErrUnavailable)
	}
	// The router and the sleeper inherit this pipe, so it ends only when both have gone.
	reader, writer, err := os.Pipe()
	must(t, err)
	victim := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	victim.Env, victim.Stderr = append(os.Environ(), victimVariable+"=1"), writer
	must(t, errors.Join(victim.Start(), writer.Close(), reader.SetDeadline(time.Now().Add(patience))))
	line, err := bufio.NewReader(reader).ReadString('\n')
	must(t, errors.Join(err, victim.Process.Kill()))
	_ = victim.Wait()
	if line != "ready\n" {
		t.Fatalf("the victim said %q", line)
	}
	_, err = io.ReadAll(reader)
	must(t, err)
}

func TestBadInputIsRefused(t *testing.T) {
	for _, matrix := range []Matrix{nil, {{0, 1}}, {{0, -1}, {1, 0}}, Reference(MaxRegions + 1)} {
		if _, err := New(matrix); err == nil {
			t.Errorf("accepted %v", matrix)
		}
	}
	n := start(t, Reference(2))
	for i, err := range []error{
		n.Darken(2), n.CutRegions(1, 1), n.SetLoss(1.5), n.SetJitter(-1), n.IsolateSite(SiteAddr(2, 0)),
		n.Do(-1, func() error { return nil }),
	} {
		if err == nil {
			t.Errorf("call %d was accepted", i)
		}
	}
	n.Close()
	if err := n.Heal(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
}
