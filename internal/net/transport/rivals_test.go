package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// replaced runs site b on an old machine and a new one, of which the topology has the new.
func replaced(t *testing.T) (f *fleet, a, old, current *site, oldAddr string) {
	f = newFleet(t)
	a, old = f.start("a"), f.start("b")
	oldAddr, f.addrs["b"] = f.addrs["b"], ""
	return f, a, old, f.start("b"), oldAddr
}

func TestAReplacedMachineDoesNotKeepItsSuccessorsAnswers(t *testing.T) {
	for lane := range Lane(laneCount) {
		f, a, old, current, _ := replaced(t)
		f.pass(current, a, lane, "first")
		f.pass(old, a, lane, "believed as a restart")
		f.eventually(func() bool {
			current.Send("a", lane, KindSearch, nil)
			a.Send("b", lane, KindGroup, nil)
			return len(current.inbox) > 0 && a.peer("b").processes.ousted(stamp(old.stamps.Load()).process())
		})

		before := a.handshakes.Load()
		f.eventually(func() bool {
			old.Send("a", LaneLog, KindGroup, nil)
			return a.handshakes.Load() > before+3
		})
		require.Empty(t, a.inbox, "the old machine is still heard")
	}
}

func TestRequestsAreRepeatedOnceTheirAnswersWentToAReplacedMachine(t *testing.T) {
	f, a, old, current, _ := replaced(t)
	current.Handle(KindBreak, func(from string, _ []byte) { current.inbox <- received{from: from} })
	f.pass(current, a, LaneRequest, "first")
	f.pass(old, a, LaneRequest, "believed as a restart")
	f.pass(current, a, LaneRequest, "a request")
	require.Equal(t, received{from: "a"}, f.next(current))
}

func TestAnOustedMachineReturnsWithTheAddress(t *testing.T) {
	f, a, old, current, oldAddr := replaced(t)
	f.pass(old, a, LaneLog, "before")
	f.pass(a, current, LaneBulk, "ousts the old one")
	f.eventually(func() bool { return old.connections.Load() == 0 })
	f.addrs["b"] = oldAddr
	f.publish()
	f.reach(old, a, LaneLog)
}

func TestADialOustsNoProcessThatCameAfterItBegan(t *testing.T) {
	var ps processes
	began := time.Now().Add(-time.Second)
	ps.greet(2, time.Time{})
	ps.greet(1, began)
	require.False(t, ps.ousted(2))
}
