package host

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/kestrel/internal/core/cell"
)

// measureTraffic reports the cells that the node leads, so that the fleet has one series of each for a cell.
func measureTraffic(h *Host) {
	describe := func(name, help string, labels ...string) *prometheus.Desc {
		return prometheus.NewDesc(name, help, append([]string{"group"}, labels...), nil)
	}
	const lately = ", in the leader's last 5 to 10 s."
	queue := describe("kestrel_cell_queue_seconds", "A command's mean wait at the leader for a round of replication"+lately)
	commit := describe("kestrel_cell_commit_seconds", "A command's mean time from its arrival at the leader until a majority had saved it"+lately)
	slowest := describe("kestrel_cell_slowest_commit_seconds", "The longest such time"+lately)
	disk := describe("kestrel_cell_sync_seconds", "The mean time of the leader's own syncs"+lately)
	operations := describe("kestrel_cell_operations_per_second", "Writes, acquires and releases, by the region of the callers' nodes"+lately, "from")
	held := describe("kestrel_pool_held_records", "Records that a pool's controllers in one region hold, in a cell that this node leads.", "pool", "held_in")
	h.Metrics.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		for _, r := range h.all() {
			traffic := r.status.Load().Traffic
			if traffic == nil {
				continue
			}
			gauge := func(metric *prometheus.Desc, value float64, labels ...string) {
				// A pool's name that is no valid label must not fail the scrape.
				if sample, err := prometheus.NewConstMetric(metric, prometheus.GaugeValue, value, append([]string{r.id.String()}, labels...)...); err == nil {
					out <- sample
				}
			}
			// An idle cell's times are no number, as a summary's quantiles are.
			second := 1e6
			if traffic.Commands == 0 {
				second = math.NaN()
			}
			gauge(queue, float64(traffic.QueueUs)/second)
			gauge(commit, (float64(traffic.QueueUs)+float64(traffic.CommitUs))/second)
			gauge(slowest, float64(traffic.SlowestUs)/second)
			gauge(disk, float64(traffic.DiskUs)/second)
			for _, source := range traffic.Sources {
				gauge(operations, float64(source.PerSecond), source.Region)
			}
			if len(traffic.Sources) == 0 {
				gauge(operations, 0, h.Topology().RegionOf(h.Site))
			}
			for holders, records := range askCell(r, (*cell.Cell).Holdings) {
				gauge(held, float64(records), holders.Pool, holders.Region)
			}
		}
	}))
}
