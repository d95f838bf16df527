// Package search runs a node's part in host search and serves its API. One goroutine owns the state
// machine of package gossip, so search uses at most one core however hard it is pressed, and it has
// its own connections and queues. It touches no disk and no quorum.
package search

import (
	"context"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/core/search/groups"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/searchwire"
)

const (
	// queueLength bounds each queue. A message that finds its queue full is dropped, as the
	// network might have dropped it; a caller of the API waits.
	queueLength = 512
	// maxQueueDelay is the wait after which another node's request is refused rather than served.
	maxQueueDelay = 150 * time.Millisecond
	// upkeepShare is how many batches, answers and reports may pass a waiting query.
	upkeepShare = 16
)

// Service is a node's search. It implements the HostSearch API.
type Service struct {
	kestrelv1.UnimplementedHostSearchServer

	network transport.Network
	fleet   func() *topology.Topology
	metrics *metrics
	layout  atomic.Pointer[groups.Layout]
	epoch   clock.Epoch

	// upkeep goes before queries, so that a flood of queries cannot make the batches stale.
	upkeep, queries chan event
	stopped         chan struct{}

	queryRate, reportRate *rate.Limiter
	// strain has the bits of [gossip.Node.Strain]. That share of queries must wait for a ration.
	strain  atomic.Uint64
	rations *rate.Limiter
	// pressed says that queries have outrun the rations.
	pressed, refusedReports atomic.Bool
	// streamedRows counts the rows of answers that clients have yet to read.
	streamedRows atomic.Int64

	// Only Run's goroutine uses these.
	node *gossip.Node
	seen *topology.Topology
}

// event is a message from another node, or else work for the API.
type event struct {
	from    string
	message *searchwire.Message
	arrived clock.Time
	work    func(now clock.Time)
}

// New makes the service of a site. fleet returns the current topology and must be cheap.
func New(self string, fleet func() *topology.Topology, network transport.Network, registry prometheus.Registerer) *Service {
	s := &Service{
		network: network, fleet: fleet, seen: fleet(), stopped: make(chan struct{}),
		upkeep: make(chan event, queueLength), queries: make(chan event, queueLength),
		queryRate:  rate.NewLimiter(MaxQueriesPerSecond, MaxQueriesPerSecond),
		rations:    rate.NewLimiter(rationsPerSecond, 2*rationsPerSecond),
		reportRate: rate.NewLimiter(MaxReportsPerSecond, MaxReportsPerSecond),
	}
	s.metrics = newMetrics(s, registry)
	s.node = gossip.NewNode(s.seen, self, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), sender{s}, clock.Now())
	s.epoch = s.node.Epoch()
	s.publishLayout()
	network.Handle(transport.KindSearch, s.receive)
	return s
}

// FirstRun says, before Run, that the site has never had a node. It need then not wait for earlier hosts.
func (s *Service) FirstRun() { s.node.FirstRun() }

func (s *Service) publishLayout() {
	s.layout.Store(s.node.Layout())
	s.network.Keep("search", transport.LaneSearch, s.node.Layout().Kept())
}

// Run serves until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	defer close(s.stopped)
	timer := time.NewTimer(0)
	defer timer.Stop()
	armed := clock.Never
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
			armed = clock.Never
		case e := <-s.upkeep:
			s.step(e)
		case e := <-s.queries:
			for range min(len(s.upkeep), upkeepShare) {
				s.step(<-s.upkeep)
			}
			s.step(e)
		}
		now := clock.Now()
		if fleet := s.fleet(); fleet != s.seen {
			s.adopt(fleet, now)
		}
		if now >= s.node.Due() {
			// A reply that has already arrived must not be taken for a silence.
			for range len(s.upkeep) {
				s.step(<-s.upkeep)
			}
			now = clock.Now()
			s.noteRefusals(now)
			s.node.Tick(now)
		}
		if s.pressed.Swap(false) {
			s.node.Watch(now)
		}
		s.strain.Store(math.Float64bits(s.node.Strain()))
		if due := s.node.Due(); due != armed {
			armed = due
			timer.Reset(due.Sub(now))
		}
	}
}

// adopt follows a change of topology. A node that has been removed keeps its last.
func (s *Service) adopt(fleet *topology.Topology, now clock.Time) {
	s.seen = fleet
	if _, ok := fleet.Site(s.node.Layout().Self); ok {
		s.node.SetTopology(fleet, now)
		s.publishLayout()
	}
}

// noteRefusals comes before anything that may make a batch.
func (s *Service) noteRefusals(now clock.Time) {
	if s.refusedReports.Swap(false) {
		s.node.Refused(now)
	}
}

func (s *Service) step(e event) {
	switch now := clock.Now(); {
	case e.work != nil:
		s.noteRefusals(now)
		e.work(now)
	case e.message.Request != nil && now.Sub(e.arrived) > maxQueueDelay:
		s.metrics.shed.Inc()
		s.node.Shed(e.from, e.message, now)
	default:
		s.node.Receive(e.from, e.message, now)
	}
}

func (s *Service) receive(from string, payload []byte) {
	s.metrics.received.Add(float64(len(payload)))
	e, queue := event{from: from, message: &searchwire.Message{}}, s.upkeep
	if e.message.UnmarshalVTUnsafe(payload) != nil {
		s.metrics.dropped.Inc()
		return
	}
	if e.message.Request != nil {
		e.arrived, queue = clock.Now(), s.queries
	}
	select {
	case queue <- e:
	default:
		s.metrics.dropped.Inc()
	}
}

type sender struct{ *Service }

func (s sender) Send(to string, message *searchwire.Message) {
	payload := wire.Encode(message)
	s.metrics.sent.Add(float64(len(payload)))
	s.network.Send(to, transport.LaneSearch, transport.KindSearch, payload)
}

// await has Run's goroutine start some work, and waits for the work to pass a result to done.
func await[T any](ctx context.Context, s *Service, queue chan<- event, work func(now clock.Time, done func(T))) (result T, err error) {
	results := make(chan T, 1)
	e := event{work: func(now clock.Time) { work(now, func(result T) { results <- result }) }}
	for {
		select {
		case queue <- e:
			queue = nil
		case result = <-results:
			return result, nil
		case <-s.stopped:
			return result, errStopping
		case <-ctx.Done():
			return result, ctx.Err()
		}
	}
}
