package host

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/kestrel/internal/core/cell"
)

// permitMetrics exist only while permits are on.
type permitMetrics struct {
	outcomes *prometheus.CounterVec
	lags     prometheus.Histogram
}

func newPermitMetrics(h *Host, holder *holder, sponsor *sponsor) *permitMetrics {
	factory := promauto.With(h.Metrics)
	count := func(name, help string, guard cell.Guard, value *uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: "kestrel_permit_" + name + "_total", Help: help}, func() float64 {
			guard.Lock()
			defer guard.Unlock()
			return float64(*value)
		})
	}
	count("touches", "Touches sent.", &holder.mu, &holder.core.Touches)
	count("unnamed", "Permits asked for that name no supports.", &holder.mu, &holder.core.Unnamed)
	count("replacements", "Silent sponsors replaced.", &holder.mu, &holder.core.Replacements)
	count("doubts", "Times that a renewing owner outlived a cell's confirmations.", &holder.mu, &holder.core.Doubts)
	count("warnings", "Silent sessions of which this sponsor has warned.", &sponsor.mu, &sponsor.core.Warnings)
	count("withdrawals", "Supports withdrawn.", &sponsor.mu, &sponsor.core.Withdrawals)
	count("mistakes", "Supports withdrawn from sessions that were soon heard again.", &sponsor.mu, &sponsor.core.Mistakes)
	count("abstentions", "Judgements put off for unread datagrams.", &sponsor.mu, &sponsor.core.Abstentions)
	return &permitMetrics{
		outcomes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "kestrel_permit_shadow_total", Help: "Owners that permits or relays would end, in cells that this node leads.",
		}, []string{"outcome"}),
		lags: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "kestrel_permit_shadow_lag_seconds",
			Help:    "Where both would end an owner, how much later permits would let its heir act.",
			Buckets: []float64{-2, -0.5, -0.1, -0.025, 0.025, 0.1, 0.5, 2},
		}),
	}
}

func (m *permitMetrics) note(comparison cell.Comparison) {
	m.outcomes.WithLabelValues(string(comparison.Outcome)).Inc()
	if comparison.Outcome == cell.Agreed {
		m.lags.Observe(comparison.Lag.Seconds())
	}
}
