package inflow_test

import (
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/node/inflow"
)

// room is a crowd of 256, with 240 seats.
type room struct {
	t        *testing.T
	port     pipes
	listener net.Listener
}

func inRoom(t *testing.T, test func(room)) {
	synctest.Test(t, func(t *testing.T) {
		port := pipes{arriving: make(chan net.Conn, 1)}
		test(room{t, port, inflow.NewCrowd(256, time.Second).Listener(port)})
	})
}

func (r room) dial(identity string, mayPin bool) net.Conn {
	_, far := net.Pipe()
	r.port.arriving <- far
	conn, err := r.listener.Accept()
	require.NoError(r.t, err)
	inflow.Identify(conn, func() (string, bool) { return identity, mayPin })
	return conn
}

// clients holds two connections for each, until there is no room.
func (r room) clients(identity string, need inflow.Need) (conns []net.Conn) {
	for {
		data, control := r.dial(identity, true), r.dial(identity, true)
		if !new(inflow.Pin).Move(data.RemoteAddr(), 2, need) {
			data.Close()
			control.Close()
			return conns
		}
		require.True(r.t, new(inflow.Pin).Move(control.RemoteAddr(), 0, inflow.Urgent))
		conns = append(conns, data, control)
	}
}

func countOpen(conns ...net.Conn) (count int) {
	synctest.Wait()
	for _, conn := range conns {
		if conn.SetDeadline(time.Time{}) == nil {
			count++
		}
	}
	return count
}

func TestHeldConnectionsNeverMakeWay(t *testing.T) {
	inRoom(t, func(r room) {
		held := r.clients("controller", inflow.Urgent)
		time.Sleep(time.Minute)
		for i := range 500 {
			r.dial(fmt.Sprint("agent", i), false)
			r.dial("controller", true)
			time.Sleep(100 * time.Millisecond)
		}
		require.Equal(r.t, len(held), countOpen(held...))
	})
}

func TestUrgentHoldsFindRoomAmongBusyConnections(t *testing.T) {
	inRoom(t, func(r room) {
		var agents []net.Conn
		for i := range 300 {
			agents = append(agents, r.dial(fmt.Sprint("agent", i), false))
		}
		require.Equal(r.t, 240, countOpen(agents...))
		resident := r.clients("controller", inflow.CanWait)
		require.Len(r.t, resident, 128)
		require.True(r.t, new(inflow.Pin).Move(resident[0].RemoteAddr(), 2, inflow.CanWait), "a connection that is held needs no more room")
		require.NotEmpty(r.t, r.clients("another", inflow.CanWait), "one identity has taken all")
		moved := r.clients("controller", inflow.Urgent)
		require.GreaterOrEqual(r.t, len(moved), len(resident)*2/3)
		require.Equal(r.t, len(resident)+len(moved), countOpen(append(resident, moved...)...))
	})
}

func TestAHoldGivesItsRoomBack(t *testing.T) {
	inRoom(t, func(r room) {
		var pin inflow.Pin
		first := r.dial("controller", true)
		require.True(r.t, pin.Move(first.RemoteAddr(), 2, inflow.CanWait))
		others := r.clients("controller", inflow.CanWait)
		require.True(r.t, pin.Move(r.dial("controller", true).RemoteAddr(), 2, inflow.CanWait))
		require.Empty(r.t, r.clients("controller", inflow.CanWait))
		pin.End()
		pin.Move(first.RemoteAddr(), 2, inflow.Urgent)
		others[0].Close()
		others[1].Close()
		require.Len(r.t, r.clients("controller", inflow.CanWait), 4)
	})
}

func TestFewConnectionsStand(t *testing.T) {
	inRoom(t, func(r room) {
		var conns []net.Conn
		for range 300 {
			conns = append(conns, r.dial("controller", true))
		}
		require.Equal(r.t, 248, countOpen(conns[:248]...))
		require.Zero(r.t, countOpen(conns[248:]...))
		time.Sleep(300 * time.Millisecond)
		require.Equal(r.t, 1, countOpen(r.dial("controller", true)))
		require.Equal(r.t, 247, countOpen(conns...))
	})
}

// full has an agent in every seat.
func (r room) full() (agents []net.Conn) {
	for i := range 240 {
		agents = append(agents, r.dial(fmt.Sprint("agent", i), false))
	}
	return agents
}

func TestControllersThatArriveTogetherLastUntilTheyAreHeld(t *testing.T) {
	inRoom(t, func(r room) {
		agents := r.full()
		var arrived []net.Conn
		for i := range 100 {
			arrived = append(arrived, r.dial("controller", true))
			r.dial(fmt.Sprint("surplus", i), false)
		}
		require.Equal(r.t, 60, countOpen(arrived[:60]...))
		require.Equal(r.t, 240-52, countOpen(agents...), "they have a quarter of the seats at most")
	})
}

func TestAStrangerWaitsForThoseBeforeIt(t *testing.T) {
	inRoom(t, func(r room) {
		r.full()
		arrive := func() net.Conn {
			_, far := net.Pipe()
			r.port.arriving <- far
			return far
		}
		var lobby []net.Conn
		for range 16 {
			arrive()
			conn, err := r.listener.Accept()
			require.NoError(r.t, err)
			lobby = append(lobby, conn)
		}
		last := arrive()
		time.AfterFunc(50*time.Millisecond, func() { inflow.Identify(lobby[0], func() (string, bool) { return "surplus", false }) })
		_, err := r.listener.Accept()
		require.NoError(r.t, err)
		require.Equal(r.t, 1, countOpen(last))
	})
}
