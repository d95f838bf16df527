package steward

import (
	"github.com/prometheus/client_golang/prometheus"

	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

func groupMetric(name, help string) *prometheus.Desc {
	return prometheus.NewDesc(name, help, []string{"group"}, nil)
}

// Only a group's leader reports these, so the fleet has one series of each per group.
var (
	slackMetric      = groupMetric("kestrel_group_slack", "How many more voters the group can lose.")
	absentMetric     = groupMetric("kestrel_group_absent_voters", "Voters that are silent or catching up.")
	leaderlessMetric = groupMetric("kestrel_group_children_leaderless", "Groups of this root or region quorum in which no leader answers.")
	recordsMetric    = groupMetric("kestrel_cell_records", "Records in the cell.")
	orphansMetric    = groupMetric("kestrel_cell_orphans", "Records whose owner died and that wait for an heir.")
	frozenMetric     = groupMetric("kestrel_cell_frozen_homes", "Homes that are not served while they move.")
	failedOverMetric = groupMetric("kestrel_cell_failover_records_total", "Records whose owner's session expired, since the cell was founded.")
)

// Describe implements prometheus.Collector. The metrics come and go, so none is described.
func (*Steward) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (s *Steward) Collect(metrics chan<- prometheus.Metric) {
	for _, status := range s.Host.Replicas() {
		if !status.Leading {
			continue
		}
		id := group.ID(status.Group)
		gauge := func(metric *prometheus.Desc, value int) {
			metrics <- prometheus.MustNewConstMetric(metric, prometheus.GaugeValue, float64(value), id.String())
		}
		gauge(slackMetric, probe.Slack(status))
		gauge(absentMetric, len(probe.Voters(status))-len(probe.Able(status)))
		found, _ := s.findings.Load(id)
		switch found := found.(type) {
		case leaderless:
			gauge(leaderlessMetric, int(found))
		case *wire.Stats:
			frozen := 0
			for _, home := range found.GetHomes() {
				if home.Phase == wire.HomeState_FROZEN {
					frozen++
				}
			}
			gauge(frozenMetric, frozen)
			gauge(recordsMetric, int(found.Records))
			gauge(orphansMetric, int(found.Orphans))
			metrics <- prometheus.MustNewConstMetric(failedOverMetric, prometheus.CounterValue, float64(found.FailoverRecords), id.String())
		}
	}
}

// leaderless is how many of a parent's groups had no leader in its last pass.
type leaderless int
