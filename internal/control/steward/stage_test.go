package steward

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/bubble"
	"example.com/kestrel/internal/process/threads"
	"example.com/kestrel/internal/wire"
)

func stageHome(t *testing.T, s *Steward) *stage {
	s.Caller.Table().Suggest(firstCell+1, []string{"r1-s0"})
	order := &wire.Staging{Cell: uint64(firstCell), Home: "home", Epoch: 1, Target: &wire.Quorum{Group: uint64(firstCell + 1)}}
	ahead, err := s.sendAhead(t.Context(), order, &threads.Chore{})
	require.NoError(t, err)
	return ahead
}

func TestAFrozenHomeSendsItsValuesOnlyIfItsStageIsLost(t *testing.T) {
	for _, lost := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			s, target := servedHome(t)
			ahead := stageHome(t, s)
			if lost {
				s.unstage(t.Context(), firstCell+1, "home", ahead.number)
			}
			var sent atomic.Int64
			target.setLoss(func(step *wire.MoveStep) (request, reply bool) {
				sent.Add(int64(step.SizeVT()))
				return false, false
			})
			require.NoError(t, s.drive(t.Context(), firstCell, freezeHome(t, s), ahead))
			moved, err := s.homeState(t.Context(), firstCell+1, "home")
			require.NoError(t, err)
			require.Equal(t, wire.HomeState_SERVING, moved.Phase)
			require.EqualValues(t, movedRecords<<20, moved.Bytes)
			require.Equal(t, lost, sent.Load() > 1<<20)
		})
	}
}

func TestACellDropsAStageWhoseSenderIsGone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, _ := servedHome(t)
		stageHome(t, s)
		atTarget := &Steward{Config: s.Config}
		atTarget.Site = "r1-s0"
		ctx, stop := context.WithCancel(t.Context())
		var tending sync.WaitGroup
		defer tending.Wait()
		defer stop()
		tending.Go(func() { atTarget.tendCell(ctx, firstCell+1, nil) })
		for _, want := range []uint64{movedRecords, 0} {
			time.Sleep(abandonedAfter * 2 / 3)
			staged, err := s.homeState(t.Context(), firstCell+1, "home")
			require.NoError(t, err)
			require.Equal(t, want, staged.Records)
		}
	})
}
