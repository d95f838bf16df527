package route_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

func (f *fleet) touch() <-chan outcome {
	op, done := write(0, 0, nil)
	op.Home, op.Cell, op.Body.Kind = "", cell, &wire.Operation_Touch{Touch: &wire.Touch{}}
	f.Submit(op)
	return done
}

func TestATouchWaitsBehindFewLargeValues(t *testing.T) {
	for bytes, inTwoRoundTrips := range map[int]int64{100: 64, 1 << 20: 8} {
		withFleet(t, func(f *fleet) {
			const roundTrip = 100 * time.Millisecond
			require.NoError(t, f.write(1).err)
			f.answerWith(&wire.Result{Grant: &wire.Grant{Value: make([]byte, bytes)}})
			f.change(func() { f.delay = roundTrip })
			var answered atomic.Int64
			acquires := make([]*route.Operation, 64)
			for i := range acquires {
				acquires[i], _ = write(0, 0, nil)
				acquires[i].Body = &wire.Operation{Session: 1, Kind: &wire.Operation_Acquire{Acquire: &wire.Acquire{Key: fmt.Sprint("home/", i)}}}
				acquires[i].Done = func(group.ID, *wire.Result, error) { answered.Add(1) }
			}
			f.Submit(acquires...)
			time.Sleep(roundTrip * 3 / 2)
			require.NoError(t, (<-f.touch()).err)
			require.Equal(t, inTwoRoundTrips, answered.Load())
		})
	}
}
