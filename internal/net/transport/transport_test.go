package transport

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/pki"
	"example.com/kestrel/internal/shared/buffers"
)

func TestEveryLaneCarriesItsLargestMessage(t *testing.T) {
	f := newFleet(t)
	a, b := f.start("a"), f.start("b")
	for lane := range Lane(laneCount) {
		payload := make([]byte, lane.maxPayload()+1)
		rand.Read(payload)
		require.False(t, a.Send("b", lane, KindGroup, payload))
		require.False(t, a.Send("nowhere", lane, KindGroup, nil))
		for _, pair := range [][2]*site{{a, b}, {b, a}, {a, a}} {
			require.True(t, pair[0].Send(pair[1].options.Site, lane, KindGroup, payload[1:]))
			require.True(t, bytes.Equal(payload[1:], f.next(pair[1]).payload), "lane %s", lane)
		}
	}
	require.EqualValues(t, laneCount-spareCount, a.handshakes.Load(), "a reply needs no handshake of its own, nor a spare where nothing is lost")
}

func TestPooledPayloadsArriveWhole(t *testing.T) {
	const count, size = 200, 40 << 10
	f := newFleet(t)
	a, b := f.start("a"), f.start("b")
	for _, to := range []*site{a, b} {
		for i := range count {
			payload := buffers.Pool{}.Get(size)
			copy(*payload, bytes.Repeat([]byte{byte(i)}, size))
			require.True(t, a.SendPooled(to.options.Site, LaneLog, KindGroup, payload))
		}
		for i := range count {
			require.Equal(t, size, bytes.Count(f.next(to).payload, []byte{byte(i)}))
		}
	}
	require.Eventually(t, func() bool { return a.queued[LaneLog].Load() == 0 }, time.Minute, time.Millisecond)
}

func TestOrderHoldsWhenBothSitesDialAtOnce(t *testing.T) {
	const count = 5000
	f := newFleet(t)
	a, b := f.start("a"), f.start("b")
	for lane := LaneLog; lane <= LaneSearch; lane++ {
		for i := range count {
			require.True(t, a.Send("b", lane, KindGroup, []byte(strconv.Itoa(i))))
			require.True(t, b.Send("a", lane, KindGroup, []byte(strconv.Itoa(i))))
		}
		for i := range count {
			require.Equal(t, strconv.Itoa(i), string(f.next(a).payload))
			require.Equal(t, strconv.Itoa(i), string(f.next(b).payload))
		}
	}
}

func TestRestartedPeerIsReachedAgain(t *testing.T) {
	for lane := range LaneLog + 1 {
		f := newFleet(t)
		a, b := f.start("a"), f.start("b")
		f.pass(a, b, lane, "before")
		b.Close()
		b = f.start("b")
		f.reach(a, b, lane)
		f.reach(b, a, lane)
	}
}

func TestMovedPeerIsFollowed(t *testing.T) {
	for lane := range LaneLog + 1 {
		f := newFleet(t)
		a, b := f.start("a"), f.start("b")
		f.pass(a, b, lane, "before")
		b.Close()
		f.addrs["b"] = ""
		f.reach(a, f.start("b"), lane)
	}
}

func TestKeepRedialsUntilReleased(t *testing.T) {
	f := newFleet(t)
	a, b := f.start("a"), f.start("b")
	a.Keep("test", LaneLog, []string{"a", "b"})
	f.eventually(func() bool { return b.connections.Load() == 1 })
	b.Close()
	b = f.start("b")
	f.eventually(func() bool { return b.connections.Load() == 1 })
	handshakes := b.handshakes.Load()
	for range 2 * idleSweeps {
		a.eachLink((*link).sweep)
	}
	f.pass(b, a, LaneLog, "still open")
	require.Equal(t, handshakes, b.handshakes.Load())

	a.Keep("test", LaneLog, nil)
	f.eventually(func() bool {
		a.eachLink((*link).sweep)
		return a.connections.Load()+b.connections.Load() == 0
	})
}

func TestClosingAnIdleConnectionLosesNothingInFlight(t *testing.T) {
	f := newFleet(t)
	a, b := f.start("a"), f.start("b")
	for round := range 10 {
		f.pass(a, b, LaneRequest, "open")
		for i := range 200 {
			if i == 10*round {
				for range idleSweeps + 2 {
					a.eachLink((*link).sweep)
				}
			}
			require.True(t, b.Send("a", LaneRequest, KindGroup, []byte{byte(i)}))
		}
		seen := map[byte]bool{}
		for range 200 {
			seen[f.next(a).payload[0]] = true
		}
		require.Len(t, seen, 200)
	}
}

func TestFailedDialDropsTheQueue(t *testing.T) {
	f := newFleet(t)
	a, b := f.start("a"), f.start("b")
	b.Close()
	require.True(t, a.Send("b", LaneLog, KindGroup, []byte("stale")))
	f.eventually(func() bool { return a.abandoned.Load() == 1 })
	f.pass(a, f.start("b"), LaneLog, "fresh")
	f.eventually(func() bool { return a.queued[LaneLog].Load() == 0 })
}

func TestFullLaneRefusesAndSparesTheOthers(t *testing.T) {
	f := newFleet(t)
	a, b := f.start("a"), f.start("b")
	stuck := make(chan struct{})
	defer close(stuck)
	b.Handle(KindSearch, func(string, []byte) { <-stuck })
	payload, queued := make([]byte, 1<<20), 0
	for a.Send("b", LaneSearch, KindSearch, payload) {
		queued += len(payload)
		require.Less(t, queued, 2*maxQueueBytes)
	}
	f.pass(a, b, LaneLog, "log")
	f.pass(a, b, LaneDatagram, "datagram")
}

func TestABacklogIsTakenInOrderAndInPieces(t *testing.T) {
	q := queue{total: &laneTotal{limit: defaultLaneBytes}}
	for _, size := range []int{4, 5, 6, 20, 1, 2} {
		require.True(t, q.push(message{payload: make([]byte, size)}))
	}
	var batch []message
	for _, want := range [][]int{{4, 5, 6}, {20}, {1, 2}, nil} {
		var sizes []int
		batch = q.takeSome(q.release(batch), 10)
		for _, m := range batch {
			sizes = append(sizes, len(m.payload))
		}
		require.Equal(t, want, sizes)
	}
	require.Zero(t, q.bytes)
}

func TestPaddingIsSentButNeverDelivered(t *testing.T) {
	f := newFleet(t)
	a, b := f.start("a"), f.start("b")
	a.Warm("b", LaneRequest, 1<<20)
	l := &a.peer("b").links[LaneRequest]
	f.eventually(func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.padding == 0 && l.current != nil
	})
	f.pass(a, b, LaneRequest, "real")
}

func TestForgedAndReplayedDatagramsAreDropped(t *testing.T) {
	f := newFleet(t)
	a, b, c := f.start("a"), f.start("b"), f.start("c")
	a.Keep("test", LaneDatagram, []string{"b"})
	c.Keep("test", LaneDatagram, []string{"b"})
	fromA, fromB, fromC := f.sendingKey(a, "b"), f.sendingKey(b, "a"), f.sendingKey(c, "b")
	seal := func(k *key, sender, text string) []byte {
		return k.seal(new([maxPacket]byte), sender, message{kind: KindGroup, payload: []byte(text)})
	}
	wire, err := net.Dial("udp", f.addrs["b"])
	require.NoError(t, err)
	defer wire.Close()
	inject := func(packet []byte) {
		_, err := wire.Write(packet)
		require.NoError(t, err)
	}

	genuine := seal(fromA, "a", "renewal")
	for i := range genuine {
		altered := bytes.Clone(genuine)
		altered[i] ^= 1
		inject(altered)
		inject(genuine[:i])
	}
	inject(seal(fromC, "a", "a node that claims another's name"))
	inject(seal(fromB, "a", "reflected"))
	inject(genuine)
	inject(genuine)
	inject(seal(fromA, "a", "last"))
	require.Equal(t, received{"a", []byte("renewal")}, f.next(b))
	require.Equal(t, received{"a", []byte("last")}, f.next(b))
	require.EqualValues(t, 1, b.verdicts[replayed].Load())

	b.Close()
	b = f.start("b")
	require.Equal(t, unknownKey, b.receiveDatagram(genuine, netip.Addr{}))
	f.sendingKey(b, "a")
	require.Equal(t, unknownKey, b.receiveDatagram(genuine, netip.Addr{}), "a restart must not reopen the replay window")
}

func TestDatagramsNeedNoConnectionOnceKeyed(t *testing.T) {
	f := newFleet(t)
	a, b := f.start("a"), f.start("b")
	f.pass(a, b, LaneDatagram, "first")
	f.sendingKey(a, "b")
	a.listener.Close()
	b.listener.Close()
	f.pass(a, b, LaneDatagram, "there")
	f.pass(b, a, LaneDatagram, "back")
}

func TestRevokedNodeIsCutOff(t *testing.T) {
	f := newFleet(t)
	a, b := f.start("a"), f.start("b")
	f.pass(b, a, LaneLog, "trusted")
	f.pass(b, a, LaneDatagram, "trusted")
	packet := f.sendingKey(b, "a").seal(new([maxPacket]byte), "b", message{kind: KindGroup})

	certs, err := pki.ReadCertificates(filepath.Join(f.dir, "b", pki.CertFile))
	require.NoError(t, err)
	require.NoError(t, f.authority.Revoke(certs...))
	_, err = a.options.Keyring.Reload()
	require.NoError(t, err)
	a.Recheck()

	f.eventually(func() bool { return a.connections.Load()+b.connections.Load() == 0 })
	require.Equal(t, unknownKey, a.receiveDatagram(packet, netip.Addr{}))
	require.ErrorIs(t, a.peer("b").links[LaneLog].dial(), errRefused)
	require.Error(t, b.peer("a").links[LaneDatagram].dial())
	require.Empty(t, a.inbox)
}

func TestBothEndsAreToldOfABrokenConnectionButNotOfAnIdleOne(t *testing.T) {
	f := newFleet(t)
	a, b := f.start("a"), f.start("b")
	breaks := make(chan string, 8)
	for _, s := range []*site{a, b} {
		s.Handle(KindBreak, func(from string, _ []byte) { breaks <- from })
	}
	closed := func() bool { return a.connections.Load()+b.connections.Load() == 0 }
	f.pass(a, b, LaneRequest, "idle")
	for range idleSweeps + 1 {
		a.eachLink((*link).sweep)
	}
	f.eventually(closed)
	require.Empty(t, breaks)

	f.pass(a, b, LaneRequest, "there")
	f.pass(b, a, LaneRequest, "back")
	a.eachLink(func(l *link) { l.abortIf(func(*stream) bool { return true }) })
	f.eventually(closed)
	require.ElementsMatch(t, []string{"a", "b"}, []string{<-breaks, <-breaks})
}

func TestOnlyTheNamedNodeIsAPeer(t *testing.T) {
	f := newFleet(t)
	a, _ := f.start("a"), f.start("c")
	f.addrs["b"] = f.addrs["c"]
	f.publish()
	require.ErrorContains(t, a.peer("b").links[LaneLog].dial(), "names node/c, not node/b")

	foreign := newFleet(t)
	for name, stranger := range map[string]struct {
		authority *pki.Authority
		role      auth.Role
	}{
		"an operator named like a site": {f.authority, auth.RoleOperator},
		"a node of another cluster":     {foreign.authority, auth.RoleNode},
	} {
		dir := t.TempDir()
		_, err := stranger.authority.Issue(dir, auth.Identity{Role: stranger.role, Name: "c"}, nil, time.Hour)
		require.NoError(t, err)
		config, err := pki.ClientConfig(dir)
		require.NoError(t, err)
		config.InsecureSkipVerify, config.NextProtos = true, []string{protocol}
		conn, err := tls.Dial("tcp", f.addrs["a"], config)
		require.NoError(t, err)
		_ = greeting{lane: LaneLog}.write(conn)
		_, err = io.ReadFull(conn, make([]byte, 1))
		require.Error(t, err, name)
		conn.Close()
	}
	require.Empty(t, a.inbox)
}

func TestAFullLaneStillTakesAcknowledgementsAndAnIdlePeersMessage(t *testing.T) {
	lane := &laneTotal{limit: 8 << 20}
	large, small := message{payload: make([]byte, 1<<20-messageOverhead)}, message{payload: make([]byte, 100)}
	stuck := []*queue{{total: lane}, {total: lane}, {total: lane}}
	for _, q := range stuck {
		for q.push(large) {
			require.LessOrEqual(t, q.bytes, lane.limit/2)
		}
	}
	require.Less(t, int(lane.Load()), lane.limit+2*large.cost())
	require.True(t, stuck[0].push(small))
	require.True(t, (&queue{total: lane}).push(message{payload: make([]byte, MaxMessage)}))
}
