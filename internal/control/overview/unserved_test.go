package overview

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/wire"
)

func TestAHomeThatNoCellHasIsNotHealthy(t *testing.T) {
	s := surveyOf(topologytest.Reference(3, 2))
	s.groups[len(s.groups)-1].stats.Homes = nil
	status := describe(s)
	require.Equal(t, kestrelv1.StatusResponse_DEGRADED, status.Health)
	require.Contains(t, status.Warnings[0], "2 homes not created yet")
}

func TestAHomeThatARecoveryHasBarredIsNotHealthy(t *testing.T) {
	s := surveyOf(topologytest.Reference(3, 2))
	home := s.groups[len(s.groups)-1].stats.Homes[0]
	home.Phase, home.Bar = wire.HomeState_REFUSED, 1000
	require.Contains(t, describe(s).Warnings[0], "1 home served nowhere")
}

func TestARetirementSaysThatReplicasNeedDisk(t *testing.T) {
	site := &kestrelv1.SiteStatus{Name: "leaving", Duty: kestrelv1.SiteStatus_RETIRING, Replicas: 1}
	require.Contains(t, retirementWarnings([]*kestrelv1.RegionStatus{{Sites: []*kestrelv1.SiteStatus{site}}})[0], "spare disk")
}

func TestAClosedHomeIsNotHealthy(t *testing.T) {
	s := surveyOf(topologytest.Reference(3, 2))
	s.groups[len(s.groups)-1].stats.Homes[0].Restoring = true
	status := describe(s)
	require.Equal(t, kestrelv1.StatusResponse_DEGRADED, status.Health)
	require.Contains(t, status.Warnings[0], "1 home closed until restored")
}
