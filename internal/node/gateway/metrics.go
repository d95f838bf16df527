package gateway

import (
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/node/failure"
)

type metrics struct {
	operations *prometheus.CounterVec
	durations  *prometheus.HistogramVec
	openings   *prometheus.CounterVec
	grants     prometheus.Counter
	expiries   prometheus.Counter
	scouts     prometheus.Counter
	// These spare a write that succeeds the search for its labels.
	written    prometheus.Counter
	writeTimes prometheus.Observer
}

func newMetrics(registry prometheus.Registerer, sessions func() int) *metrics {
	factory := promauto.With(registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kestrel_sessions", Help: "Sessions open on this node.",
	}, func() float64 { return float64(sessions()) })
	m := &metrics{
		operations: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "kestrel_operations_total", Help: "Operations of this node's clients, by kind and outcome.",
		}, []string{"kind", "outcome"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "kestrel_operation_duration_seconds", Help: "Time from an operation's arrival to its answer.",
			Buckets: prometheus.ExponentialBuckets(0.002, 2, 14),
		}, []string{"kind"}),
		openings: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "kestrel_session_openings_total", Help: "Sessions opened on this node: new, carried here or opened again, or as a guest.",
		}, []string{"kind"}),
		grants: factory.NewCounter(prometheus.CounterOpts{
			Name: "kestrel_grants_pushed_total", Help: "Grants pushed to this node's sessions.",
		}),
		scouts: factory.NewCounter(prometheus.CounterOpts{
			Name: "kestrel_session_scouts_total", Help: "Times that a session was sent to look for a node that reaches a cell which this one does not.",
		}),
		expiries: factory.NewCounter(prometheus.CounterOpts{
			Name: "kestrel_attachments_lost_total", Help: "Times that a cell ended a session of this node unasked.",
		}),
	}
	m.written, m.writeTimes = m.operations.WithLabelValues(writeKind, "ok"), m.durations.WithLabelValues(writeKind)
	return m
}

func (m *metrics) opened(request *kestrelv1.OpenSessionRequest) {
	kind := "new"
	if request.Guest {
		kind = "guest"
	} else if request.Site != "" {
		kind = "carried"
	}
	m.openings.WithLabelValues(kind).Inc()
}

func (m *metrics) observe(kind string, started time.Time, err error) {
	if err == nil && kind == writeKind {
		m.written.Inc()
		m.writeTimes.Observe(time.Since(started).Seconds())
		return
	}
	outcome := "ok"
	if err != nil {
		failed := failure.Of(err).Detail
		outcome = strings.ToLower(failed.Reason.String())
		if failed.OverQuota {
			outcome = "over_quota"
		}
	}
	m.operations.WithLabelValues(kind, outcome).Inc()
	m.durations.WithLabelValues(kind).Observe(time.Since(started).Seconds())
}
