package search

import (
	"context"
	"maps"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/shared/clock"
)

const metricPrefix = "kestrel_search_"

type metrics struct {
	received, sent, dropped, shed prometheus.Counter
	queries                       *prometheus.CounterVec
	latency                       prometheus.Histogram
}

func newMetrics(s *Service, registry prometheus.Registerer) *metrics {
	factory := promauto.With(registry)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	registry.MustRegister(collector{s})
	return &metrics{
		received: counter("received_bytes_total", "Bytes of search messages from other nodes."),
		sent:     counter("sent_bytes_total", "Bytes of search messages to other nodes."),
		dropped:  counter("dropped_messages_total", "Messages that were malformed or found the queue full."),
		shed:     counter("shed_requests_total", "Requests of other nodes refused because they had waited too long."),
		queries: factory.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "queries_total", Help: "Clients' queries by outcome: complete, incomplete, invalid or refused.",
		}, []string{"outcome"}),
		latency: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "query_seconds", Help: "Time from a client's query to its first page.",
			Buckets: []float64{.005, .02, .1, .3, 1.1},
		}),
	}
}

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc(metricPrefix+name, help, labels, nil)
}

var (
	hostsMetric   = describe("hosts", "Hosts that report to this site.")
	groupsMetric  = describe("groups", "Gossip groups that this node holds.")
	heldMetric    = describe("group_hosts", "Hosts that this node holds as a member.", "group")
	relayedMetric = describe("relayed_total", "Queries carried to other regions as a relay.")
	carriedMetric = describe("batches_carried_total", "Batches taken as a porter.")
	pullsMetric   = describe("pulls_total", "Groups pulled from this node as a member.", "group")
	reportsMetric = describe("reports_total", "Reports taken from hosts.")
	offeredMetric = describe("batches_offered_total", "Batches handed to porters, retries included.")
	adoptedMetric = describe("batches_adopted_total", "Parts of batches taken as a member.")
	foreignMetric = describe("foreign_batches_total", "Messages with batches from another region, which were dropped.")
	scannedMetric = describe("rows_scanned_total", "Rows filtered as a member.")
	hedgesMetric  = describe("hedges_total", "Requests sent to a second node, because the first was slow, refused or lacked sites.")
	pausesMetric  = describe("pauses_total", "Times that the node found it had been paused.")
	leapsMetric   = describe("clock_leaps_total", "Times that the node found its clock behind the fleet's: at its start, and after a freeze.")
)

// collector reads the state machine's counters when they are scraped, so counting costs no lock.
type collector struct{ *Service }

// Describe sends nothing, which makes the collector unchecked.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	type snapshot struct {
		gossip.Counters
		hosts int
		held  map[string]int
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	now, err := await(ctx, c.Service, c.upkeep, func(_ clock.Time, done func(snapshot)) {
		counters := c.node.Counters
		counters.PullsServed = maps.Clone(counters.PullsServed)
		done(snapshot{counters, c.node.Hosts(), c.node.Held()})
	})
	if err != nil {
		return
	}
	out <- prometheus.MustNewConstMetric(hostsMetric, prometheus.GaugeValue, float64(now.hosts))
	out <- prometheus.MustNewConstMetric(groupsMetric, prometheus.GaugeValue, float64(len(now.held)))
	for group, hosts := range now.held {
		out <- prometheus.MustNewConstMetric(heldMetric, prometheus.GaugeValue, float64(hosts), group)
	}
	for group, pulls := range now.PullsServed {
		out <- prometheus.MustNewConstMetric(pullsMetric, prometheus.CounterValue, float64(pulls), group)
	}
	for metric, count := range map[*prometheus.Desc]uint64{
		reportsMetric: now.Reports, offeredMetric: now.BatchesOffered, adoptedMetric: now.BatchesAdopted,
		foreignMetric: now.ForeignBatches, scannedMetric: now.RowsScanned, hedgesMetric: now.Hedges, pausesMetric: now.Pauses,
		leapsMetric: now.Leaps, relayedMetric: now.Relayed, carriedMetric: now.BatchesCarried,
	} {
		out <- prometheus.MustNewConstMetric(metric, prometheus.CounterValue, float64(count))
	}
}
