package stream

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func writeOf(key string, sequence uint64, bytes int) *wire.Operation {
	write := aWrite(sequence, bytes)
	write.GetWrite().Mutations[0].Key = key
	return write
}

func TestOnlyWhatDependsOnFirstWritesWaitsForTheirCredit(t *testing.T) {
	for _, bytes := range []int{100, 2 * modestWeight} {
		q, s := &queue{}, &stream{window: firstWindow, firsts: firsts{credit: 1000, inFlight: 1000}}
		s.weight, s.firstWeight = 2*leastRamp, 2*leastRamp
		s.ramp.begin()
		var inOrder []*Operation
		for i := range 1000 {
			inOrder = append(inOrder, queued(q, "heir", writeOf(fmt.Sprint("home/", i), 1, 1000)))
		}
		inOrder = append(inOrder, queued(q, "heir", writeOf("home/999", 2, 1000)), queued(q, "heir", aRelease()))
		for sequence := range uint64(3) {
			own := queued(q, "heir", writeOf("home/own", sequence+2, bytes))
			require.Same(t, own, q.next(s))
			require.True(t, s.allows(own.class))
			q.pop(own)
		}
		require.False(t, s.allows(q.next(s).class))

		s.firsts.inFlight = 0
		for _, op := range inOrder {
			require.Same(t, op, q.next(s))
			q.pop(op)
		}
		require.Empty(t, q.unsent)
		require.Zero(t, q.firstWeight)
	}
}

func TestALargeWriteStaysBehindItsLeasesFirst(t *testing.T) {
	q, s := &queue{}, &stream{window: firstWindow, firsts: firsts{credit: 1000, inFlight: 1000}}
	first := queued(q, "heir", writeOf("home/a", 1, 1000))
	queued(q, "heir", writeOf("home/a", 2, 2*modestWeight))
	require.Same(t, first, q.next(s))
}
