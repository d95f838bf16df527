package transport

import (
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/net/socket"
)

// overfill has a site stop reading, and sends it more than the kernels hold. It returns how many messages that took, and a function that lets it read on.
func (f *fleet) overfill(from, to *site) (sent int, resume func()) {
	f.pass(from, to, LaneLog, "before")
	resumed := make(chan struct{})
	resume = sync.OnceFunc(func() { close(resumed) })
	f.Cleanup(resume)
	to.Handle(KindGroup, func(from string, payload []byte) {
		<-resumed
		to.inbox <- received{from, payload[:1]}
	})
	for ; sent < 48; sent++ {
		payload := make([]byte, 1<<20)
		payload[0] = byte(sent)
		require.True(f, from.Send(to.options.Site, LaneLog, KindGroup, payload))
	}
	return sent, resume
}

func TestAPeerThatIsLateToReadKeepsItsConnection(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	a, b := f.start("a"), f.start("b")
	sent, resume := f.overfill(a, b)
	time.Sleep(userTimeoutMillis*time.Millisecond + 3*time.Second)
	resume()
	for i := range sent {
		require.Equal(t, []byte{byte(i)}, f.next(b).payload)
	}
	require.EqualValues(t, 1, a.handshakes.Load())
	require.Zero(t, a.peer("b").path.wrote(0))
	require.Positive(t, a.unreadLooks.Load())
}

func TestAPartitionEndsAConnectionThatIsNotBeingRead(t *testing.T) {
	f, network, a, b := farApart(t)
	f.overfill(a, b)
	f.eventually(func() bool { return a.unreadLooks.Load() > 0 })
	require.NoError(t, network.CutRegions(0, 1))
	f.eventually(func() bool { return a.endings[endedByTimeout].Load() == 1 })
}

func TestAPeerThatIsLateToShakeHandsIsDialledOnce(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	a, b := f.start("a"), f.prepare("b", Listen)
	require.True(t, a.Send("b", LaneLog, KindGroup, []byte("waited")))
	time.Sleep(handshakeTimeout + 2*time.Second)
	b.Start()
	require.Equal(t, "waited", string(f.next(b).payload))
	require.EqualValues(t, 1, a.dials[LaneLog].Load())
}

func TestAPartitionEndsAHandshakeThatWaitsForALatePeer(t *testing.T) {
	f, network, a, b := farApart(t)
	// Its handshakes wait for a turn that does not come.
	b.pacer.enter(0)
	defer b.pacer.leave()
	require.True(t, a.Send("b", LaneLog, KindGroup, nil))
	f.eventually(func() bool { return b.shaking.Load() > 0 })
	time.Sleep(slowHandshake)
	require.NoError(t, network.CutRegions(0, 1))
	f.eventually(func() bool { return a.dialFailures.Load() > 0 })
	require.Zero(t, a.handshakeTimeouts.Load(), "the kernel has ended it, long before its time")
}

func TestOnlyDataThatGetsLostCountsAgainstThePath(t *testing.T) {
	const timeout = 4 * time.Second
	sent := socket.Progress{Waits: true, InFlight: true, PeerWindow: 1}
	shut := socket.Progress{Waits: true}
	asking := socket.Progress{Waits: true, Probing: true}
	unanswered := socket.Progress{Waits: true, Probing: true, SinceAnswer: timeout}
	for name, c := range map[string]struct {
		first, second socket.Progress
		apart         time.Duration
		want          error
	}{
		"lost data":                   {sent, sent, timeout, syscall.ETIMEDOUT},
		"a late reader":               {shut, shut, latePatience - time.Second, nil},
		"one that never reads":        {shut, shut, latePatience, syscall.ENOBUFS},
		"two questions, seen by luck": {asking, asking, 2 * timeout, nil},
		"a cut":                       {asking, unanswered, timeout, syscall.EHOSTUNREACH},
		"the window has just opened":  {asking, sent, 2 * timeout, nil},
	} {
		var s stall
		began := time.Now()
		require.NoError(t, s.judge(c.first, began, timeout), name)
		require.Equal(t, c.want, s.judge(c.second, began.Add(c.apart), timeout), name)
	}
}
