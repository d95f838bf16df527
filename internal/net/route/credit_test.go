package route_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/wire"
)

const (
	commitTime = 100 * time.Millisecond
	largeValue = 256 << 10
)

// flood submits a session's large writes, of which none is its lease's first.
func (f *fleet) flood(identity string, session uint64, count int) (outcomes []<-chan outcome) {
	var operations []*route.Operation
	for i := range uint64(count) {
		op, done := write(i+2, 0, make([]byte, largeValue))
		op.Body.Identity, op.Body.Session = identity, session
		operations, outcomes = append(operations, op), append(outcomes, done)
	}
	f.Submit(operations...)
	return outcomes
}

// narrow gives the leader a commit time and a window, and has the caller learn of it.
func (f *fleet) narrow(window int) {
	f.change(func() { f.delay, f.window = commitTime, window })
	require.NoError(f.t, f.write(0).err)
	f.change(func() { f.seen = nil })
}

func (f *fleet) arrived() (seen []delivery) {
	synctest.Wait()
	f.change(func() { seen = slices.Clone(f.seen) })
	return seen
}

func TestAStreamKeepsToItsWindowAndItsOrder(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.narrow(4 * largeValue)
		outcomes := f.flood("greedy", 1, 40)
		require.Equal(t, 4, len(f.arrived()))
		for _, done := range outcomes {
			got := <-done
			require.NoError(t, got.err)
		}
		require.Equal(t, 40, len(f.seen), "nothing is sent twice")
		for i, d := range f.seen {
			require.EqualValues(t, i+2, d.GetWrite().Mutations[0].Sequence)
		}
	})
}

func TestAStreamWithoutCreditAsksForIt(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.narrow(0)
		done := f.flood("greedy", 1, 1)[0]
		time.Sleep(2 * time.Second)
		require.Empty(t, f.arrived())
		f.change(func() { f.window = 1 })
		require.NoError(t, (<-done).err)
	})
}

func TestControlFirstWritesAndModestSessionsDoNotWaitForCredit(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.narrow(largeValue)
		f.flood("anyone", 1, 40)
		modest, modestDone := write(7, 0, nil)
		modest.Body.Identity, modest.Body.Session = "anyone", 2
		release, releaseDone := write(0, 0, nil)
		release.Body = &wire.Operation{Identity: "anyone", Session: 3, Kind: &wire.Operation_Release{Release: &wire.Release{}}}
		operations, outcomes := []*route.Operation{modest}, []<-chan outcome{modestDone, releaseDone}
		for range 3000 {
			op, done := write(1, 0, make([]byte, 1<<10))
			op.Body.Identity, op.Body.Session = "anyone", 4
			operations, outcomes = append(operations, op), append(outcomes, done)
		}
		began := time.Now()
		f.Submit(append(operations, release)...)
		require.NotNil(t, f.arrived()[1].GetRelease(), "control goes first")
		for _, done := range outcomes {
			require.NoError(t, (<-done).err)
		}
		require.Less(t, time.Since(began), commitTime*5/4)
	})
}

func TestIdentitiesShareAStreamEvenlyHoweverManySessionsTheyHave(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.narrow(largeValue)
		for session := range uint64(8) {
			f.flood("many", session+1, 10)
		}
		f.flood("one", 9, 40)
		time.Sleep(40 * commitTime)
		shares := map[string]int{}
		for _, d := range f.arrived() {
			shares[d.Identity]++
			shares[fmt.Sprint(d.Session)]++
		}
		require.InDelta(t, shares["many"], shares["one"], 2)
		require.InDelta(t, shares["1"], shares["8"], 2)
	})
}

func TestUnderOverloadWhatIsSentIsAnsweredAndTheRestIsRefused(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.narrow(largeValue)
		var outcomes []<-chan outcome
		const ticks = 200
		for range ticks {
			outcomes = append(outcomes, f.flood("greedy", 1, 2)...)
			time.Sleep(commitTime / 2)
		}
		saved := 0
		for _, done := range outcomes {
			if err := (<-done).err; err == nil {
				saved++
			} else {
				require.ErrorIs(t, err, route.ErrRefused)
			}
		}
		require.Equal(t, saved, len(f.seen))
		require.Greater(t, saved, ticks)
	})
}

func TestALostFrameSendsTheTailAgainOnceAndInOrder(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.narrow(100 * largeValue)
		frames := 0
		f.hub.Drop(func(m transporttest.Message) bool {
			if len(m.Payload) > largeValue {
				frames++
			}
			return len(m.Payload) > largeValue && frames == 3
		})
		for _, done := range f.flood("greedy", 1, 10) {
			require.NoError(t, (<-done).err)
		}
		require.Equal(t, 10+8, frames)
		require.Equal(t, 10, len(f.seen))
		for i, d := range f.seen {
			require.EqualValues(t, i+2, d.GetWrite().Mutations[0].Sequence)
		}
	})
}

func TestFirstWritesUnderLeasesThatWereAskedForWaitForCredit(t *testing.T) {
	withFleet(t, func(f *fleet) {
		const records = 8
		f.narrow(largeValue)
		for range records {
			acquire, done := write(0, 0, nil)
			acquire.Body = &wire.Operation{Kind: &wire.Operation_Acquire{Acquire: &wire.Acquire{}}}
			f.Submit(acquire)
			require.NoError(t, (<-done).err)
		}
		for range records {
			op, _ := write(1, 0, make([]byte, largeValue))
			f.Submit(op)
		}
		require.Len(t, f.arrived(), records+1)
	})
}
