package load

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachWantedRecordIsAskedForByOneSurvivorOfItsPool(t *testing.T) {
	config := Config{
		Workload:   Workload{Records: 60000, ValueBytes: 8, Controllers: 4, Pools: 2, Scattered: 0.5, Wanted: 0.1},
		Neighbours: map[string][]string{"r0": {"r1", "r2"}, "r1": {"r0", "r2"}, "r2": {"r0", "r1"}},
	}
	for site := range 6 {
		config.Fleet = append(config.Fleet, Site{Name: fmt.Sprint("s", site), Region: fmt.Sprint("r", site/2), Addr: "127.0.0.1:1"})
	}
	lost := []int32{0, 1}
	poolOfLost, asked := map[uint32]string{}, map[uint32]bool{}
	for _, config.Sites = range [][]int32{lost, {2, 3}, {4}, {5}} {
		l, err := New(config, io.Discard)
		require.NoError(t, err)
		defer l.Close()
		wanted := l.wantedFrom(lost)
		if config.Sites[0] == lost[0] {
			require.Empty(t, wanted)
			for _, c := range l.controllers {
				for _, record := range c.own {
					poolOfLost[record] = l.keys.pool(c.id)
				}
			}
		}
		for c, records := range wanted {
			for _, record := range records {
				require.Equal(t, poolOfLost[record], l.keys.pool(c.id))
				require.False(t, asked[record])
				asked[record] = true
			}
		}
	}
	require.InEpsilon(t, len(poolOfLost)/10, len(asked), 0.1)
}
