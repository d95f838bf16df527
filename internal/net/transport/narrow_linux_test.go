package transport

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// dropLongerThan has the kernel discard the long packets of every connection that a site accepts.
func dropLongerThan(t *testing.T, s *site, bytes uint32) {
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT, K: bytes, Jf: 1},
		{Code: unix.BPF_RET},
		{Code: unix.BPF_RET, K: bytes},
	}
	raw, err := s.listener.(*net.TCPListener).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	}))
	require.NoError(t, err)
}

func TestLargeMessagesCrossAPathThatDropsLargePackets(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	a, b := f.start("a"), f.start("b")
	dropLongerThan(t, b, 1300)
	f.pass(a, b, LaneLog, "small")
	large := strings.Repeat("large", 20_000)
	require.True(t, a.Send("b", LaneLog, KindGroup, []byte(large)))
	f.reach(a, b, LaneLog)
	require.Empty(t, f.next(b).payload, "the first large message is lost with its connection")
	for _, lane := range []Lane{LaneLog, LaneRequest} {
		require.True(t, a.Send("b", lane, KindGroup, []byte(large)))
		for string(f.next(b).payload) != large { //nolint:revive // Skips what reach sent.
		}
	}
	require.Equal(t, widestNarrow, a.peer("b").path.wrote(0))
	require.Zero(t, b.peer("a").path.wrote(0))
}

func TestSmallPacketsThatStillPassDoNotPutOffTheFallBack(t *testing.T) {
	f, _, a, b := farApart(t)
	dropLongerThan(t, b, 1300)
	f.pass(a, b, LaneLog, "small")
	require.True(t, a.Send("b", LaneLog, KindGroup, make([]byte, 3000)))
	require.Eventually(t, func() bool {
		a.Send("b", LaneLog, KindGroup, []byte("small"))
		return a.peer("b").path.wrote(0) > 0
	}, 20*time.Second, messageInterval)
}
