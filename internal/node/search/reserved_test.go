package search

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/reservation"
	"example.com/kestrel/internal/shared/table"
	"example.com/kestrel/internal/wire"
)

func TestWhatIsLeftOfAHostIsGivenOnlyWhileItsHomeIsRead(t *testing.T) {
	s := newService(t)
	// Only the test starts reads.
	l := &ledger{asked: time.Now().Add(time.Hour), knownUntil: clock.Never}
	s.ledgers.homes["nyc"] = l
	read := func(reserved Reserved, err error) {
		s.ReadReserved = func(context.Context, string) (Reserved, error) { return reserved, err }
		s.readLedger("nyc", l)
	}
	left := func() string {
		var builder table.Builder
		report := gossip.Report{Row: builder.Row("web", map[string]float64{"cores_capacity": 8, "cores_left": 7}, map[string]string{"reserve_in": "nyc"})}
		s.addLeft(&report, &builder)
		return fmt.Sprint(report.Attrs(), report.LeftUnknown)
	}
	const unknown = "map[cores_capacity:8] true"
	require.Equal(t, unknown, left())
	read(Reserved{reservation.HostPrefix("nyc", "web"): {"cores": 6}}, nil)
	require.Equal(t, "map[cores_capacity:8 cores_left:2] false", left())
	l.knownUntil = l.knownUntil.Add(-10 * time.Second)
	read(nil, route.ErrRefused)
	require.Equal(t, unknown, left())
	read(nil, route.ErrUnknownHome)
	require.Equal(t, "map[cores_capacity:8] false", left())
}

func TestWhatTheNodeAddsToAReportCountsTowardsNoLimit(t *testing.T) {
	s, ctx := start(t)
	s.ledgers.homes["nyc"] = &ledger{reserved: Reserved{}, reading: true, knownUntil: clock.Forever}
	host := &kestrelv1.HostReport{Id: "web", Attrs: map[string]float64{}, Labels: map[string]string{"reserve_in": "nyc"}}
	for i := range table.MaxFields - 1 {
		host.Attrs[fmt.Sprint("nic", i, "_capacity")] = 1
	}
	_, err := s.Report(ctx, &kestrelv1.ReportRequest{Clock: reading(ctx, t, s), Hosts: []*kestrelv1.HostReport{host}})
	require.NoError(t, err)
}

func TestReservationsNeedAQuorumOnlyUntilTheNearestReplicaHasCaughtUp(t *testing.T) {
	var stale []bool
	script := []struct {
		cell  group.ID
		index uint64
	}{{1, 10}, {1, 9}, {1, 12}, {1, 10}, {2, 99}, {2, 99}, {2, 99}}
	_, err := listReserved("nyc", func(query route.CellQuery) (*wire.Answer, group.ID, error) {
		step := script[len(stale)]
		stale = append(stale, query.Stale)
		return &wire.Answer{Index: step.index, More: len(stale) < len(script)}, step.cell, nil
	})
	require.NoError(t, err)
	require.Equal(t, []bool{false, true, false, true, true, false, true}, stale)
}
