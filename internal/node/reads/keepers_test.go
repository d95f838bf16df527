package reads

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/wire"
)

func TestAReaderIsTooLateOnlyOnceEveryKeeperHasSaidSo(t *testing.T) {
	fleet, err := topology.Parse([]byte("regions:\n- name: r\n  sites: [{name: a, host: a}, {name: b, host: b}, {name: c, host: c}]\n"))
	require.NoError(t, err)
	const cell, retired = group.ID(7), group.ID(8)
	table, layout := route.NewTable(), func() *topology.Topology { return fleet }
	table.Learn(cell, []string{"a"}, 0)
	table.Learn(retired, []string{"c"}, 0)
	table.Retire(retired)
	caller := route.NewCaller(route.Config{Site: "a", Network: transporttest.NewHub().Join("a"), Topology: layout, Table: table})
	defer caller.Close()
	var asked []keeper
	search := keeperSearch{
		server: &Server{config: Config{Caller: caller, Topology: layout}}, ask: func(k keeper) { asked = append(asked, k) },
		voters: map[group.ID][]string{}, lacking: map[keeper]bool{}, awaited: map[keeper]time.Time{},
	}
	verdict := func(leapt bool) kestrelv1.Failure_Reason {
		return failure.Of(search.verdict(&wire.WatchQuery{Prefix: "h/"}, leapt)).Detail.Reason
	}

	search.addCell(t.Context(), cell)
	search.note(t.Context(), keeperReply{keeper{cell, "a"}, &wire.Answer{FormerVoters: []string{"b", "gone"}, EarlierCell: uint64(retired)}})
	require.Equal(t, []keeper{{cell, "a"}, {cell, "b"}, {retired, "c"}}, asked)
	require.Equal(t, kestrelv1.Failure_COMPACTED, verdict(true), "the home has been restored")
	for _, silent := range asked[1:] {
		require.Equal(t, kestrelv1.Failure_REFUSED, verdict(false))
		search.note(t.Context(), keeperReply{silent, &wire.Answer{}})
	}
	require.Equal(t, kestrelv1.Failure_COMPACTED, verdict(false))
}
