package host

import (
	"github.com/prometheus/client_golang/prometheus"

	"example.com/kestrel/internal/core/cell"
	"example.com/kestrel/internal/wire"
)

func (r *runner) adoptQuotas(c *cell.Cell) {
	if r.host.Quotas != nil && c.AdoptQuotas(r.host.Quotas()) {
		r.rouse()
	}
}

// measureQuotas reports the cells that the node leads, so that a sum over all nodes counts each record once.
// They are asked only when someone scrapes.
func measureQuotas(h *Host) {
	describe := func(name, help string) *prometheus.Desc {
		return prometheus.NewDesc("kestrel_quota_"+name, help, []string{"prefix", "group"}, nil)
	}
	records := describe("records", "Records under a quota's prefix, in a cell that this node leads.")
	bytes := describe("bytes", "Bytes of keys and values under a quota's prefix, in a cell that this node leads.")
	fullest := describe("used_ratio", "The part of a quota that the fullest home uses, in a cell that this node leads.")
	h.Metrics.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		if h.Quotas == nil || len(h.Quotas().GetList()) == 0 {
			return
		}
		for _, r := range h.all() {
			for _, use := range r.quotaUse() {
				out <- prometheus.MustNewConstMetric(records, prometheus.GaugeValue, float64(use.Records), use.Prefix, r.id.String())
				out <- prometheus.MustNewConstMetric(bytes, prometheus.GaugeValue, float64(use.Bytes), use.Prefix, r.id.String())
				out <- prometheus.MustNewConstMetric(fullest, prometheus.GaugeValue, use.Fullest, use.Prefix, r.id.String())
			}
		}
	}))
}

func (r *runner) quotaUse() []*wire.QuotaUse {
	if !r.status.Load().Leading {
		return nil
	}
	return askCell(r, (*cell.Cell).QuotaUse)
}
