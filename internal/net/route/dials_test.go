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
	"example.com/kestrel/internal/net/transport/transporttest"
)

const largeRegion = 40

// dialled drops the messages that lose says, and returns a function that lists the sites that the caller has sent to.
func (f *fleet) dialled(lose func(transporttest.Message) bool) func() []string {
	var mu sync.Mutex
	sites := map[string]bool{}
	f.hub.Drop(func(m transporttest.Message) bool {
		mu.Lock()
		defer mu.Unlock()
		if m.From == self {
			sites[m.To] = true
		}
		return lose(m)
	})
	return func() []string {
		mu.Lock()
		defer mu.Unlock()
		return slices.Sorted(maps.Keys(sites))
	}
}

// farCells adds cells that have no voter in the caller's region, and few in common.
func (f *fleet) farCells() (cells []group.ID) {
	f.query = func(string) bool { return true }
	for i := range largeRegion {
		id := group.Cell(3, i+1)
		f.Table().Learn(id, []string{fmt.Sprint("r0-s", i), fmt.Sprint("r2-s", i)}, 0)
		cells = append(cells, id)
	}
	return cells
}

func (f *fleet) read(id group.ID) error {
	_, err := f.Query(f.t.Context(), id, []byte{1})
	return err
}

func TestRareCallsShareTheRegionsConnectionsAndFrequentOnesGetTheirOwn(t *testing.T) {
	withFleetOf(t, largeRegion, true, func(f *fleet) {
		cells, dialled := f.farCells(), f.dialled(func(transporttest.Message) bool { return false })
		for _, id := range cells {
			require.NoError(t, f.read(id))
		}
		require.LessOrEqual(t, len(dialled()), 6)
		require.NotContains(t, dialled(), oldLeader)
		for range 3 {
			require.NoError(t, f.read(cells[0]))
		}
		require.Contains(t, dialled(), oldLeader)
	})
}

func TestADeadHubCostsOnlyTime(t *testing.T) {
	withFleetOf(t, largeRegion, true, func(f *fleet) {
		cells := f.farCells()
		f.dialled(func(m transporttest.Message) bool { return m.To != self && m.To[:2] == self[:2] })
		began := time.Now()
		require.NoError(t, f.read(cells[0]))
		require.Less(t, time.Since(began), 2*time.Second)
	})
}

func TestLatenessCausesOnlyAFewDialsASecond(t *testing.T) {
	withFleetOf(t, largeRegion, true, func(f *fleet) {
		cells, dialled := f.farCells(), f.dialled(func(transporttest.Message) bool { return true })
		for _, id := range cells {
			go func() { _ = f.read(id) }()
		}
		time.Sleep(4 * time.Second)
		require.LessOrEqual(t, len(dialled()), 6+16+4*4)
	})
}

func TestAFirstWriteToEachOfManyCellsWaitsForNoBudget(t *testing.T) {
	withFleetOf(t, largeRegion, true, func(f *fleet) {
		began := time.Now()
		for _, id := range f.farCells() {
			op, done := write(1, 0, nil)
			op.Home, op.Cell = "", id
			f.Submit(op)
			require.NoError(t, (<-done).err)
		}
		require.Zero(t, time.Since(began))
	})
}
