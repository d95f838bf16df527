package route_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/wire"
)

const escort = "r1-s31"

// withEscort has a caller that is connected to its escort alone. lose drops messages.
func withEscort(t *testing.T, lose func(transporttest.Message) bool, test func(f *fleet, dialled func() []string)) {
	withFleetOf(t, largeRegion, true, func(f *fleet) {
		f.networks[escort].Send(self, transport.LaneRequest, transport.KindReply, nil)
		time.Sleep(time.Millisecond)
		test(f, f.dialled(lose))
	})
}

func (f *fleet) acquire() error {
	op, done := write(1, 0, nil)
	op.Body.Kind = &wire.Operation_Acquire{Acquire: &wire.Acquire{Key: "home/key"}}
	f.Submit(op)
	return (<-done).err
}

func inLostRegion(m transporttest.Message) bool { return m.To[:2] == oldLeader[:2] }

func TestANodeThatAsksDuringAFailoverShakesNoHandsUntilLater(t *testing.T) {
	withEscort(t, inLostRegion, func(f *fleet, dialled func() []string) {
		f.change(func() { f.leader, f.term = newLeader, 2 })
		require.NoError(t, f.acquire())
		for sequence := range uint64(12) {
			require.NoError(t, (<-f.start(sequence+1, sequence)).err)
			time.Sleep(3 * time.Second)
			if sequence == 3 {
				require.Equal(t, []string{escort}, dialled())
			}
		}
		require.Equal(t, self, f.seen[len(f.seen)-1].from)
	})
}

func TestACellWithItsUsualLeaderIsDialledAtOnce(t *testing.T) {
	withEscort(t, func(transporttest.Message) bool { return false }, func(f *fleet, dialled func() []string) {
		require.NoError(t, f.acquire())
		require.NoError(t, (<-f.start(1, 0)).err)
		require.Contains(t, dialled(), oldLeader)
	})
}

func TestAnEscortCarriesOnlyAFewOperations(t *testing.T) {
	withEscort(t, inLostRegion, func(f *fleet, _ func() []string) {
		f.change(func() { f.leader, f.term = newLeader, 2 })
		for range 100 {
			require.NoError(t, f.acquire())
		}
		require.Equal(t, escort, f.seen[0].from)
		require.Equal(t, self, f.seen[99].from)
	})
}

func TestADeadEscortCostsOnlyTime(t *testing.T) {
	for _, diesAfter := range []int{0, 1} {
		var dead atomic.Bool
		withEscort(t, func(m transporttest.Message) bool { return inLostRegion(m) || m.To == escort && dead.Load() }, func(f *fleet, _ func() []string) {
			f.change(func() { f.leader, f.term = newLeader, 2 })
			for range diesAfter {
				require.NoError(t, f.acquire())
			}
			dead.Store(true)
			began := time.Now()
			require.NoError(t, f.acquire())
			require.Less(t, time.Since(began), 3*time.Second)
		})
	}
}
