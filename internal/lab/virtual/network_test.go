package virtual_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/testnet"
	"example.com/kestrel/internal/lab/virtual"
	"example.com/kestrel/internal/net/socket"
)

const patience = 4 * time.Second

var served = netip.AddrPortFrom(farAddr, 7400)

// connect returns both ends of a connection, and the process that has the far one.
func (p pair) connect(t *testing.T) (near, far net.Conn, server *virtual.Process) {
	var nearErr, farErr error
	server = daemon(p.far, func() {
		var listener net.Listener
		if listener, farErr = p.Listen(served.String(), socket.Timing{}); farErr == nil {
			far, farErr = listener.Accept()
		}
	})
	daemon(p.near, func() {
		near, nearErr = p.Dial(context.Background(), served.String(), socket.Timing{Patience: patience, MostRetransmit: time.Second})
	})
	time.Sleep(roundTrip + time.Millisecond)
	require.NoError(t, errors.Join(nearErr, farErr))
	return near, far, server
}

// transfer checks that some bytes cross whole and in order, and returns how long they took.
func transfer(t *testing.T, from, to net.Conn, size int) time.Duration {
	sent, began := make([]byte, size), time.Now()
	rand.Read(sent)
	go func() {
		_, _ = from.Write(sent)
		from.Close()
	}()
	received, err := io.ReadAll(to)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))
	return time.Since(began)
}

func TestAStreamTakesAsLongAsItsLinkMakesIt(t *testing.T) {
	for name, link := range map[string]struct {
		testnet.Impairment
		bytes       int
		least, most time.Duration
	}{
		"small":      {bytes: 1000, least: roundTrip / 2, most: roundTrip / 2},
		"slow start": {bytes: 1 << 20, least: 6 * roundTrip, most: 9 * roundTrip},
		"narrow":     {testnet.Impairment{Bandwidth: testnet.Mbit}, 1 << 20, 8 * time.Second, 12 * time.Second},
		"lossy":      {testnet.Impairment{Loss: 0.05}, 1 << 20, 7 * roundTrip, 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			onPair(t, func(t *testing.T, p pair) {
				near, far, _ := p.connect(t)
				require.NoError(t, p.Links.ImpairSite(nearAddr, link.Impairment))
				took := transfer(t, near, far, link.bytes)
				t.Log(took)
				require.True(t, link.least <= took && took <= link.most, "it took %v", took)
				require.Greater(t, p.SentBy(nearAddr).Streams.Bytes, uint64(link.bytes))
			})
		})
	}
}

func TestAStreamOutlastsAShortCutButNotALongOne(t *testing.T) {
	onPair(t, func(t *testing.T, p pair) {
		near, far, _ := p.connect(t)
		require.NoError(t, p.Links.CutRegions(0, 1))
		time.AfterFunc(time.Second, func() { _ = p.Links.Heal() })
		_, err := near.Write([]byte("a"))
		require.NoError(t, err)
		began := time.Now()
		_, err = far.Read(make([]byte, 1))
		require.NoError(t, err)
		require.WithinRange(t, time.Now(), began.Add(time.Second), began.Add(2*time.Second+roundTrip))

		// The data arrives, but its acknowledgement does not.
		time.Sleep(time.Second)
		require.NoError(t, p.Links.CutRegionsOneWay(1, 0))
		_, err = near.Write([]byte("b"))
		require.NoError(t, err)
		began = time.Now()
		_, err = near.Read(make([]byte, 1))
		require.ErrorIs(t, err, syscall.ETIMEDOUT)
		require.WithinRange(t, time.Now(), began.Add(patience), began.Add(patience+time.Second))
		require.EqualValues(t, 2, socket.ReadProgress(far.(syscall.Conn)).Received)
	})
}

func TestAWriterWaitsForAReaderThatTakesNothing(t *testing.T) {
	onPair(t, func(t *testing.T, p pair) {
		near, far, _ := p.connect(t)
		time.AfterFunc(time.Minute, func() { _, _ = io.Copy(io.Discard, far) })
		began := time.Now()
		_, err := near.Write(make([]byte, 16<<20))
		require.NoError(t, err)
		require.Greater(t, time.Since(began), time.Minute)
	})
}

func TestAKilledProcessesConnectionsEndAndItsPortRefuses(t *testing.T) {
	onPair(t, func(t *testing.T, p pair) {
		near, _, server := p.connect(t)
		require.NoError(t, server.Signal(syscall.SIGKILL))
		_, err := near.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		_, err = socket.Dial(t.Context(), served.String())
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	})
}

func TestADatagramIsDelayedOrLostAndAlwaysCounted(t *testing.T) {
	onPair(t, func(t *testing.T, p pair) {
		near, _, nearErr := p.ListenPackets(netip.AddrPortFrom(nearAddr, 0))
		far, _, farErr := p.ListenPackets(served)
		require.NoError(t, errors.Join(nearErr, farErr, p.Links.IsolateSite(farAddr)))
		near.Send([]byte("lost"), served)
		require.NoError(t, p.Links.Heal())
		near.Send([]byte("late"), served)
		buffer, began := make([]byte, 10), time.Now()
		size, from, err := far.Receive(buffer)
		require.NoError(t, err)
		require.Equal(t, []any{"late", nearAddr, roundTrip / 2}, []any{string(buffer[:size]), from, time.Since(began)})
		require.Equal(t, testnet.Traffic{Packets: 2, Bytes: 2 * (28 + 4)}, p.SentBy(nearAddr).Datagrams)
	})
}
