package inflow_test

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/node/inflow"
)

type pipes struct {
	net.Listener
	arriving chan net.Conn
}

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p.arriving; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func TestACrowdDropsTheIdlestOrElseTheNewcomer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		crowd, port := inflow.NewCrowd(2, time.Second), pipes{arriving: make(chan net.Conn)}
		defer close(port.arriving)
		go func() {
			for listener := crowd.Listener(port); ; {
				conn, err := listener.Accept()
				if err != nil {
					return
				}
				go func() { _, _ = io.Copy(io.Discard, conn); conn.Close() }()
			}
		}()
		dial := func() net.Conn {
			near, far := net.Pipe()
			t.Cleanup(func() { near.Close() })
			port.arriving <- far
			synctest.Wait()
			return near
		}
		works := func(conn net.Conn) bool { _, err := conn.Write([]byte{1}); synctest.Wait(); return err == nil }

		busy, leaked := dial(), dial()
		require.False(t, works(dial()))
		time.Sleep(2 * time.Second)
		require.True(t, works(busy))
		late := dial()
		require.Equal(t, []bool{true, false, true}, []bool{works(busy), works(leaked), works(late)})
		busy.Close()
		synctest.Wait()
		require.True(t, works(dial()))
		require.EqualValues(t, 2, crowd.Dropped())
	})
}

func TestADispersedCrowdClosesAConnectionThatHasSaidNothing(t *testing.T) {
	crowd, port := inflow.NewCrowd(2, time.Second), pipes{arriving: make(chan net.Conn, 1)}
	near, far := net.Pipe()
	port.arriving <- far
	_, err := crowd.Listener(port).Accept()
	require.NoError(t, err)
	crowd.Disperse()
	_, err = near.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestACrowdIsSharedAmongIdentities(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, named = 32, 30
		crowd, port := inflow.NewCrowd(limit, time.Second), pipes{arriving: make(chan net.Conn, 1)}
		listener := crowd.Listener(port)
		conns := map[string][]net.Conn{}
		dial := func(identity string, count int) {
			for range count {
				near, far := net.Pipe()
				port.arriving <- far
				conn, err := listener.Accept()
				require.NoError(t, err)
				inflow.Identify(conn, func() (string, bool) { return identity, false })
				conns[identity] = append(conns[identity], near)
			}
		}
		open := func(identity string) (count int) {
			for _, conn := range conns[identity] {
				if conn.SetDeadline(time.Time{}) == nil {
					count++
				}
			}
			return count
		}
		dial("quiet", 2)
		time.Sleep(time.Minute)
		dial("greedy", 2*limit)
		require.Equal(t, []int{2, named - 2}, []int{open("quiet"), open("greedy")}, "even an idle connection within its identity's share stays")
		dial("late", limit)
		require.Equal(t, []int{2, named/2 - 1, named/2 - 1}, []int{open("quiet"), open("greedy"), open("late")})

		time.Sleep(time.Minute)
		dial("late", 1)
		require.NoError(t, conns["late"][limit].SetDeadline(time.Time{}), "an identity's leaked connections lock it out")
	})
}

func TestFewStrangersMaySendMuch(t *testing.T) {
	crowd, port := inflow.NewCrowd(32, time.Second), pipes{arriving: make(chan net.Conn, 1)}
	sendMuch := func(identity string) (net.Conn, error) {
		near, far := net.Pipe()
		t.Cleanup(func() { near.Close() })
		go near.Write(make([]byte, 200<<10)) //nolint:errcheck // The reader says how far it came.
		port.arriving <- far
		conn, err := crowd.Listener(port).Accept()
		require.NoError(t, err)
		if identity != "" {
			inflow.Identify(conn, func() (string, bool) { return identity, false })
		}
		_, err = io.CopyN(io.Discard, conn, 200<<10)
		return conn, err
	}
	var indulged []net.Conn
	for range 20 {
		if conn, err := sendMuch(""); err == nil {
			indulged = append(indulged, conn)
		}
	}
	require.Len(t, indulged, 3)
	_, err := sendMuch("known")
	require.NoError(t, err)
	indulged[0].Close()
	_, err = sendMuch("")
	require.NoError(t, err)
}
