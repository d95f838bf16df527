package reads

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/lab/bubble"
	"example.com/kestrel/internal/wire"
)

func TestOnlySomeHomesCatchUpAtOnceAndADeadCellHoldsUpNoOther(t *testing.T) {
	const homes = 5000
	dead, sound := lane{cell: 1}, lane{cell: 2}
	var all turns
	for range homes {
		all.await(dead.cell, &fedHome{})
		all.await(sound.cell, &fedHome{})
	}
	require.Len(t, all.begin(dead), feedTurns)

	served := map[*fedHome]bool{}
	for some := all.begin(sound); len(some) > 0; some = all.begin(sound) {
		require.Len(t, some, cellTurns)
		for _, h := range some {
			served[h] = true
			require.Empty(t, all.end(sound, false))
		}
	}
	require.Len(t, served, homes)

	require.Len(t, all.end(dead, true), homes-feedTurns, "those that wait are unreachable too")
	require.Empty(t, all.end(dead, true))
	require.Len(t, all.end(dead, false), homes-feedTurns, "and no longer")
}

func TestClosedHomesHoldUpNoOpenOneOfTheirCell(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const closed, open = 2 * feedTurns, 3 * cellTurns
		f := newFedFleet(t, 0)
		for i := range closed {
			f.config.Caller.Table().SetHome(fmt.Sprint("closed", i), nearCell, 0)
		}
		for i := range open {
			f.config.Caller.Table().SetHome(fmt.Sprint("open", i), nearCell, 0)
		}
		f.amend = func(query *wire.Query, answer *wire.Answer) {
			refuse := func(prefix string, answer *wire.Answer) {
				if strings.HasPrefix(prefix, "closed") {
					answer.Code = wire.Code_WRONG_CELL
				}
			}
			refuse(query.GetList().GetPrefix(), answer)
			for i, home := range query.GetFeed().GetHomes() {
				refuse(home.Prefix, answer.Parts[i])
			}
		}
		all, _ := f.feedFor(1200*time.Millisecond, &kestrelv1.FeedRequest{})
		synced := slices.DeleteFunc(slices.Clone(all), func(batch told) bool {
			return batch.Kind != kestrelv1.FeedBatch_SYNCED || !strings.HasPrefix(batch.Home, "open")
		})
		require.Equal(t, open, len(synced))
		require.EqualValues(t, closed, all[len(all)-1].Behind)
	})
}

// This is a known issue. The old cell answers for a home that has moved as for a closed one, and only a turn would find the new cell.
func TestAHomeThatItsCellDisownsStillWaitsBehindClosedOnes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const homes = 2 * feedTurns
		f, tried := newFedFleet(t, 0), sync.Map{}
		for i := range homes {
			f.config.Caller.Table().SetHome(fmt.Sprint("disowned", i), nearCell, 0)
		}
		f.amend = func(query *wire.Query, answer *wire.Answer) {
			if prefix := query.GetList().GetPrefix(); strings.HasPrefix(prefix, "disowned") {
				tried.Store(prefix, true)
				answer.Code = wire.Code_WRONG_CELL
			}
			for _, part := range answer.Parts {
				part.Code = wire.Code_WRONG_CELL
			}
		}
		_, _ = f.feedFor(3*time.Second, &kestrelv1.FeedRequest{})
		untried := homes
		tried.Range(func(_, _ any) bool { untried--; return true })
		require.InDelta(t, homes-feedTurns, untried, cellTurns)
	})
}

func TestADeadCellLeavesAllTurnsToTheHomesThatAreServed(t *testing.T) {
	const homes = 5000
	dead, sound := lane{cell: 1}, lane{cell: 2, served: true}
	var all turns
	for range homes {
		all.await(dead.cell, &fedHome{})
		all.await(sound.cell, &fedHome{name: "served"})
	}
	require.Equal(t, feedTurns, len(all.begin(dead)))
	all.promote(sound.cell, map[string]bool{"served": true})
	require.Equal(t, feedTurns, len(all.begin(sound)))
	require.Empty(t, all.begin(sound))
	all.end(sound, false)
	require.Len(t, all.begin(sound), 1)

	for range feedTurns {
		all.end(dead, true)
	}
	require.Equal(t, cellTurns, len(all.begin(dead)), "it gets no more while the others want them")
}
