package route_test

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/wire"
)

// jam holds back what the node sends straight to the leader, as a large message on a narrow link does.
type jam struct {
	mu   sync.Mutex
	held []transporttest.Message
}

func (j *jam) holds(m transporttest.Message) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	if m.From != self || m.To != oldLeader {
		return false
	}
	j.held = append(j.held, m)
	return true
}

func (j *jam) release(f *fleet) {
	f.hub.Drop(nil)
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, m := range j.held {
		f.networks[self].Send(m.To, m.Lane, m.Kind, m.Payload)
	}
}

// moveFor has so many bytes a second cross the node's connections for a time.
func (f *fleet) moveFor(duration time.Duration, rate int64) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		f.moved.Add(rate / 10)
	}
}

func TestAFrameWhoseBytesMoveIsNotSentAgain(t *testing.T) {
	withFleet(t, func(f *fleet) {
		require.NoError(t, f.write(1).err)
		j := &jam{}
		f.hub.Drop(j.holds)
		done := f.startLarge()
		f.moveFor(7*time.Second, 100<<10)
		f.change(func() { require.Len(t, f.seen, 1, "it went another way too") })

		j.release(f)
		require.NoError(t, (<-done).err)
	})
}

func TestAWayWhoseBytesTrickleOrStopIsLeft(t *testing.T) {
	for name, c := range map[string]struct{ rate, then int64 }{"they trickle": {20 << 10, 20 << 10}, "they stop": {100 << 20, 0}} {
		t.Run(name, func(t *testing.T) {
			withFleet(t, func(f *fleet) {
				require.NoError(t, f.write(1).err)
				f.hub.Drop((&jam{}).holds)
				done := f.startLarge()
				f.moveFor(2*time.Second, c.rate)
				f.moveFor(2*time.Second, c.then)
				require.Len(t, done, 1)
				require.NoError(t, (<-done).err)
			})
		})
	}
}

// Each may bring 1 MB, and nothing else is heard while their answer crosses.
func TestFewAcquiresOfUnknownValuesShareAnAnswer(t *testing.T) {
	withFleet(t, func(f *fleet) {
		require.NoError(t, f.write(1).err)
		inFrame := map[int]int{}
		f.change(func() {
			f.result = func(delivery) *wire.Result {
				inFrame[f.commands]++
				return &wire.Result{}
			}
		})
		var answered sync.WaitGroup
		acquires := make([]*route.Operation, 16)
		for i := range acquires {
			answered.Add(1)
			acquires[i], _ = write(0, 0, nil)
			acquires[i].Body.Kind = &wire.Operation_Acquire{Acquire: &wire.Acquire{Key: fmt.Sprint("home/", i)}}
			acquires[i].Done = func(group.ID, *wire.Result, error) { answered.Done() }
		}
		f.Submit(acquires...)
		answered.Wait()
		f.change(func() { require.Equal(t, []int{4, 4, 4, 4}, slices.Collect(maps.Values(inFrame))) })
	})
}
