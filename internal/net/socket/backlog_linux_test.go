package socket

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBacklogShowsUnreadAndDroppedDatagrams(t *testing.T) {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetReadBuffer(8<<10))
	d, self, packet := WrapDatagrams(conn), conn.LocalAddr().(*net.UDPAddr).AddrPort(), make([]byte, 1000)
	check := func(wantUnread, wantDrops bool) {
		t.Helper()
		unread, drops := d.Backlog()
		require.Equal(t, []bool{wantUnread, wantDrops}, []bool{unread, drops > 0})
	}
	check(false, false)
	require.True(t, d.Send(packet, self))
	check(true, false)
	_, _, err = d.Receive(packet)
	require.NoError(t, err)
	check(false, false)
	for range 100 {
		d.Send(packet, self)
	}
	check(true, true)
}
