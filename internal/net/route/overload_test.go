package route_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/net/transport/transporttest"
)

// reads starts so many, some time apart, and returns how many failed.
func (f *fleet) reads(count int, gap time.Duration) int64 {
	var failed atomic.Int64
	var running sync.WaitGroup
	for range count {
		running.Go(func() {
			if f.read(cell) != nil {
				failed.Add(1)
			}
		})
		time.Sleep(gap)
	}
	running.Wait()
	return failed.Load()
}

func TestLateReadsAreRepeatedOnlyWithinOneBudget(t *testing.T) {
	withFleet(t, func(f *fleet) {
		require.NoError(t, f.write(1).err)
		asked := 0
		f.change(func() { f.query = func(string) bool { asked++; return false } })
		require.EqualValues(t, 1000, f.reads(1000, 0))
		f.change(func() { require.Less(t, asked, 1100) })
	})
}

func TestRetriesThatSucceedRefillTheBudget(t *testing.T) {
	withFleet(t, func(f *fleet) {
		require.NoError(t, f.write(1).err)
		asked := 0
		f.change(func() { f.query = func(string) bool { asked++; return asked > 1000 } })
		require.Zero(t, f.reads(1000, 0))
	})
}

func TestAStarvedLeaderThatIsLateGetsOneReadAtATimeUntilItCatchesUp(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.change(func() { f.starved = true })
		require.NoError(t, f.write(1).err)
		asked := 0
		f.change(func() { f.delay, f.query = 2*time.Second, func(string) bool { asked++; return true } })
		failed := f.reads(200, 100*time.Millisecond)
		f.change(func() {
			require.Less(t, asked, 50)
			require.GreaterOrEqual(t, 200-int(failed), asked-2, "what is sent is answered in time")
		})
		time.Sleep(2 * time.Second)
		f.change(func() { f.delay = 0 })
		require.Zero(t, f.reads(1000, 0))
	})
}

func TestAStarvedLeaderThatIsSecondsLateStillGetsASitesUsualWrites(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.change(func() { f.starved = true })
		require.NoError(t, f.write(1).err)
		require.False(t, f.Behind())
		f.change(func() { f.delay = 2500 * time.Millisecond })
		var outcomes []<-chan outcome
		for i := range uint64(2000) {
			op, done := write(i+2, 0, make([]byte, 1024))
			f.Submit(op)
			outcomes = append(outcomes, done)
			time.Sleep(time.Second / 33)
		}
		require.True(t, f.Behind())
		for _, done := range outcomes {
			require.NoError(t, (<-done).err)
		}
		time.Sleep(10 * time.Second)
		require.False(t, f.Behind())
	})
}

func TestANewLeaderGetsABacklogByDegrees(t *testing.T) {
	withFleet(t, func(f *fleet) {
		require.NoError(t, f.write(1).err)
		f.change(func() { f.stalled = true })
		outcomes := f.flood("backlog", 1, 50)
		time.Sleep(2 * time.Second)
		var bytes atomic.Int64
		f.hub.Drop(func(m transporttest.Message) bool {
			if m.From == self && m.To == newLeader {
				bytes.Add(int64(len(m.Payload)))
			}
			return false
		})
		f.change(func() { f.leader, f.term = newLeader, 2 })
		time.Sleep(2 * time.Second)
		require.EqualValues(t, 1, bytes.Load()/largeValue, "values before its first answer")
		f.change(func() { f.stalled, f.leader, f.term = false, oldLeader, 3 })
		for _, done := range outcomes {
			require.NoError(t, (<-done).err)
		}
	})
}
