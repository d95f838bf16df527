package host

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

type metrics struct {
	renewalDatagrams, renewalBytes prometheus.Counter
	expiredRecords                 prometheus.Counter
	failoverTimes                  prometheus.Histogram
}

func newMetrics(h *Host) *metrics {
	factory := promauto.With(h.Metrics)
	sum := func(name, help string, of func(*wire.ReplicaStatus) bool) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			n := 0.0
			for _, status := range h.Replicas() {
				if of(status) {
					n++
				}
			}
			return n
		})
	}
	sum("kestrel_replicas", "Replicas on this node.", func(*wire.ReplicaStatus) bool { return true })
	sum("kestrel_replicas_leading", "Replicas that lead their group.", func(s *wire.ReplicaStatus) bool { return s.Leading })
	sum("kestrel_replicas_catching_up", "Replicas that may not vote yet.", func(s *wire.ReplicaStatus) bool { return !s.Standing })
	sum("kestrel_replicas_leaderless", "Replicas that hear no leader.", func(s *wire.ReplicaStatus) bool { return s.Leader == "" })
	sum("kestrel_replicas_differing", "Replicas whose state differs from another voter's.", func(s *wire.ReplicaStatus) bool { return s.Likeness != wire.Likeness_ALIKE })
	sum("kestrel_replicas_set_aside", "Replicas that have replaced one which differed from its group, and whose files are still kept.", func(s *wire.ReplicaStatus) bool { return s.WasOdd || s.Forked })
	alike := prometheus.NewDesc("kestrel_replica_alike_timestamp_seconds", "When a replica's state was last the same as that of most voters, or zero before its first comparison.", []string{"group"}, nil)
	applied := prometheus.NewDesc("kestrel_replica_applied_index", "The last log entry that a replica has applied.", []string{"group"}, nil)
	h.Metrics.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		for _, status := range h.Replicas() {
			out <- prometheus.MustNewConstMetric(applied, prometheus.GaugeValue, float64(status.Applied), group.ID(status.Group).String())
			out <- prometheus.MustNewConstMetric(alike, prometheus.GaugeValue, float64(status.AlikeAtMs/1000), group.ID(status.Group).String())
		}
	}))
	return &metrics{
		expiredRecords: factory.NewCounter(prometheus.CounterOpts{
			Name: "kestrel_expired_records_total", Help: "Records that their expiry has deleted, in the cells that this node leads.",
		}),
		failoverTimes: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "kestrel_failover_duration_seconds",
			Help:    "From a controller's last renewal until its last record in a cell that this node leads had an heir.",
			Buckets: []float64{1, 1.5, 1.75, 2, 2.5, 3, 5, 10, 15, 60, 600},
		}),
		renewalDatagrams: factory.NewCounter(prometheus.CounterOpts{
			Name: "kestrel_renewal_datagrams_total", Help: "Renewals, their answers and withdrawals sent.",
		}),
		renewalBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "kestrel_renewal_bytes_total", Help: "Payload bytes of renewals, their answers and withdrawals sent.",
		}),
	}
}

func (m *metrics) countRenewal(bytes int) {
	m.renewalDatagrams.Inc()
	m.renewalBytes.Add(float64(bytes))
}

func countPermits(h *Host, holder *holder, sponsor *sponsor) {
	factory := promauto.With(h.Metrics)
	count := func(name, help string, guard sync.Locker, value *uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: "kestrel_permit_" + name + "_total", Help: help}, func() float64 {
			guard.Lock()
			defer guard.Unlock()
			return float64(*value)
		})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kestrel_shortage_shared", Help: "1 while the node is short of time and no neighbour is better off, so that its sessions wait for it.",
	}, func() float64 {
		if holder.shared() {
			return 1
		}
		return 0
	})
	count("touches", "Touches sent.", &holder.mu, &holder.core.Touches)
	count("unnamed", "Permits asked for that name no supports.", &holder.mu, &holder.core.Unnamed)
	count("replacements", "Silent sponsors replaced.", &holder.mu, &holder.core.Replacements)
	count("doubts", "Times that a renewing owner outlived a cell's confirmations.", &holder.mu, &holder.core.Doubts)
	count("warnings", "Silent sessions of which this sponsor has warned.", &sponsor.mu, &sponsor.core.Warnings)
	count("withdrawals", "Supports withdrawn.", &sponsor.mu, &sponsor.core.Withdrawals)
	count("mistakes", "Supports withdrawn from sessions that were soon heard again.", &sponsor.mu, &sponsor.core.Mistakes)
	count("abstentions", "Judgements put off for unread datagrams.", &sponsor.mu, &sponsor.core.Abstentions)
}
