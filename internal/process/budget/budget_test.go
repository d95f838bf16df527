package budget

import (
	"fmt"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/stretchr/testify/require"
)

func TestTheTightestLimitCounts(t *testing.T) {
	none := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	require.EqualValues(t, 256*mib, least(memlimit.Limit(4096*mib), none, memlimit.Limit(256*mib)))
	require.EqualValues(t, assumedBytes, least(none))
}

func TestSharesFitTheHeap(t *testing.T) {
	var sum int64
	for share := range shares {
		require.Positive(t, Bytes(Share(share)))
		sum += shares[share].percent
	}
	require.LessOrEqual(t, sum, int64(heapPercent))
}

func fill(p *Pool, owner string) (taken int64) {
	for p.Take(owner, 10) {
		taken += 10
	}
	return taken
}

func TestGreedyOwnersLeaveRoomForAModestOne(t *testing.T) {
	p := NewPool(9000)
	require.EqualValues(t, 6000, fill(p, "first"))
	require.EqualValues(t, 2000, fill(p, "second"))
	require.True(t, p.Take("modest", 300))
	require.True(t, p.Take("modest", 300))
	require.EqualValues(t, 8600, p.Used())
}

func TestBusyOwnersLevelOut(t *testing.T) {
	p := NewPool(9000)
	held := make([]int64, 4)
	for range 1000 {
		for i := range held {
			owner := fmt.Sprint(i)
			back := min(held[i], 10)
			p.Give(owner, back)
			held[i] += fill(p, owner) - back
		}
	}
	for _, bytes := range held {
		require.InDelta(t, 2000, bytes, 50)
	}
}

func TestOneRequestMayExceedThePool(t *testing.T) {
	p := NewPool(100)
	require.True(t, p.Take("large", 500))
	require.False(t, p.Take("other", 1))
	p.Give("large", 500)
	require.True(t, p.Take("other", 1))
	require.Panics(t, func() { p.Give("other", 2) })
}

func TestALedgerMakesIdleHoldersYield(t *testing.T) {
	ledger := NewLedger(9000)
	idle, busy := Account{Ledger: ledger}, Account{Ledger: ledger}
	require.Equal(t, 6000, idle.Use(6000))
	require.Equal(t, 2000, busy.Use(0))
	require.Equal(t, 2000, busy.Use(3000))
	require.Equal(t, 4000, idle.Use(6000))
	require.False(t, ledger.Overdrawn())
	busy.Use(3001)
	require.True(t, ledger.Overdrawn())
	idle.Use(0)
	require.Equal(t, 6000, busy.Use(3000))
}
