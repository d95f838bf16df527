package route_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

func TestAHomeIsFoundThoughItsOldCellSendsNobodyOn(t *testing.T) {
	old := group.Cell(2, 1)
	for _, dead := range []bool{true, false} {
		for _, reads := range []bool{true, false} {
			withFleet(t, func(f *fleet) {
				f.Table().SetHome("home", old, 1)
				f.Table().Learn(old, voters, 0)
				if dead {
					f.Table().Learn(old, []string{"r2-s1"}, 1)
					f.hub.Leave("r2-s1")
				}
				code := func(id group.ID) wire.Code {
					return map[group.ID]wire.Code{old: wire.Code_WRONG_CELL}[id]
				}
				f.query = func(string) bool { return true }
				f.result = func(d delivery) *wire.Result { return &wire.Result{Code: code(d.cell)} }
				f.answer = func(id group.ID) *wire.Answer {
					home := &wire.HomeState{Name: "home", Phase: wire.HomeState_SERVING, Epoch: 2}
					if id == old {
						home.Phase, home.Epoch = wire.HomeState_REFUSED, 3
					}
					return &wire.Answer{Code: code(id), Stats: &wire.Stats{Homes: []*wire.HomeState{home}}}
				}
				began := time.Now()
				var got outcome
				if reads {
					_, got.cell, got.err = f.QueryHome(f.t.Context(), "home", route.CellQuery{Query: &wire.Query{Kind: &wire.Query_Get{Get: "home/key"}}})
				} else {
					got = f.write(1)
				}
				require.NoError(t, got.err, "dead: %v, a read: %v", dead, reads)
				require.Equal(t, cell, got.cell)
				require.Less(t, time.Since(began), 8*time.Second)
			})
		}
	}
}
