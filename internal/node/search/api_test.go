package search

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/process/budget"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/table"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/searchwire"
)

func start(t *testing.T) (*Service, context.Context) { return startListed(t, nil) }

func newService(t *testing.T) *Service {
	hub, fleet := transporttest.NewHub(), topologytest.Reference(1, 1)
	t.Cleanup(hub.Close)
	return New("r0-s0", func() *topology.Topology { return fleet }, hub.Join("r0-s0"), nil, prometheus.NewRegistry())
}

func startListed(t *testing.T, listed func() bool) (*Service, context.Context) {
	s := newService(t)
	s.Listed = listed
	go func() { _ = s.Run(t.Context()) }()
	return s, auth.With(t.Context(), auth.Anyone)
}

func reports(first, count int) (hosts []*kestrelv1.HostReport) {
	for i := range count {
		hosts = append(hosts, &kestrelv1.HostReport{Id: fmt.Sprint("h", first+i)})
	}
	return hosts
}

func reading(ctx context.Context, t *testing.T, s *Service) *kestrelv1.NodeClock {
	response, err := s.Report(ctx, &kestrelv1.ReportRequest{})
	require.NoError(t, err)
	return response.Clock
}

func TestAReportNeedsARecentReadingOfTheNodesClock(t *testing.T) {
	s, ctx := start(t)
	now := reading(ctx, t, s)
	for name, given := range map[string]*kestrelv1.NodeClock{
		"none":       nil,
		"other run":  {Epoch: now.Epoch + 2, Microseconds: now.Microseconds},
		"old":        {Epoch: now.Epoch, Microseconds: now.Microseconds - 5_000_001},
		"the future": {Epoch: now.Epoch, Microseconds: 1 << 62},
	} {
		response, err := s.Report(ctx, &kestrelv1.ReportRequest{Clock: given, Hosts: reports(0, 1)})
		require.NoError(t, err, name)
		require.False(t, response.Accepted, name)
	}
}

func TestCallsPastALimitAreRefused(t *testing.T) {
	s, ctx := start(t)
	report := func(ctx context.Context, hosts []*kestrelv1.HostReport) codes.Code {
		_, err := s.Report(ctx, &kestrelv1.ReportRequest{Clock: reading(ctx, t, s), Hosts: hosts})
		return status.Code(err)
	}
	require.Equal(t, codes.InvalidArgument, report(ctx, reports(0, table.MaxReportsPerCall+1)))
	for first := 0; first < gossip.MaxSiteHosts; first += table.MaxReportsPerCall {
		require.Equal(t, codes.OK, report(ctx, reports(first, table.MaxReportsPerCall)))
	}
	require.Equal(t, codes.ResourceExhausted, report(ctx, reports(gossip.MaxSiteHosts, 1)))
	require.Equal(t, codes.OK, report(ctx, reports(0, 1)))

	agent := auth.With(ctx, auth.Identity{Role: auth.RoleAgent, Name: "h0"})
	require.Equal(t, codes.OK, report(agent, reports(0, 1)))
	require.Equal(t, codes.PermissionDenied, report(agent, reports(1, 1)))
	_, _, err := s.search(agent, &kestrelv1.SearchRequest{})
	require.Equal(t, codes.PermissionDenied, status.Code(err))

	s.queryRate, s.reportRate = newFairRate(0, 0), newFairRate(0, 1)
	require.Equal(t, codes.ResourceExhausted, report(ctx, reports(0, 1)))
	_, _, err = s.search(ctx, &kestrelv1.SearchRequest{})
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
}

func TestACompactReportIsCheckedLikeAnyOther(t *testing.T) {
	s, ctx := start(t)
	encode := func(count int, id string, labels map[string]string) []byte {
		return table.Encode(slices.Repeat([]table.Row{new(table.Builder).Row(id, nil, labels)}, count), 0)
	}
	report := func(ctx context.Context, compact []byte) error {
		_, err := s.Report(ctx, &kestrelv1.ReportRequest{Clock: reading(ctx, t, s), Compact: compact})
		return err
	}
	whole := encode(1, "h", map[string]string{"arch": "arm"})
	require.NoError(t, report(ctx, whole))
	for want, compact := range map[string][]byte{
		"malformed":            whole[:len(whole)-1],
		"more than the limit":  encode(table.MaxReportsPerCall+1, "h", nil),
		"printable text":       encode(1, "\x1b", nil),
		"is reserved":          encode(1, "h", map[string]string{"site": "x"}),
		"cpu must be a number": encode(1, "h", map[string]string{"cpu": "high"}),
	} {
		err := report(ctx, compact)
		require.Equal(t, codes.InvalidArgument, status.Code(err), want)
		require.ErrorContains(t, err, want)
	}
	agent := auth.With(ctx, auth.Identity{Role: auth.RoleAgent, Name: "other"})
	require.Equal(t, codes.PermissionDenied, status.Code(report(agent, whole)))
}

func TestUnreadAnswersCountAgainstTheirOwnCallerOnly(t *testing.T) {
	s, _ := start(t)
	s.answers = budget.NewPool(1 << 20)
	request, rows := &kestrelv1.SearchRequest{}, make([]table.Row, 100)
	var unread []func()
	for {
		release, err := s.charge("greedy", request, rows)
		if err != nil {
			require.Equal(t, codes.ResourceExhausted, status.Code(err))
			break
		}
		unread = append(unread, release)
	}
	release, err := s.charge("modest", request, rows)
	require.NoError(t, err)
	for _, release := range append(unread, release, release) {
		release()
	}
	require.Zero(t, s.answers.Used())
}

func TestARetiredSiteRefusesReports(t *testing.T) {
	var retired atomic.Bool
	s, ctx := startListed(t, func() bool { return !retired.Load() })
	now := reading(ctx, t, s)
	retired.Store(true)
	_, err := s.Report(ctx, &kestrelv1.ReportRequest{Clock: now, Hosts: reports(0, 1)})
	require.Equal(t, codes.Unavailable, status.Code(err))
}

func TestOnlyAnOperatorDeclaresHostsGone(t *testing.T) {
	s, ctx := newService(t), auth.With(t.Context(), auth.Anyone)
	s.FirstRun()
	serve(t, s)
	request := &kestrelv1.ReportRequest{ForgetSilent: true}
	_, err := s.Report(auth.With(ctx, auth.Identity{Role: auth.RoleAgent, Name: "h0"}), request)
	require.Equal(t, codes.PermissionDenied, status.Code(err))
	_, err = s.Report(ctx, request)
	require.NoError(t, err)
	unread, _ := start(t)
	_, err = unread.Report(ctx, request)
	require.ErrorContains(t, err, "has yet to read")
}

func TestCallersWithoutCertificatesShareTheRateByConnection(t *testing.T) {
	s, ctx := start(t)
	s.queryRate = newFairRate(10, 10)
	search := func(port int) error {
		_, _, err := s.search(peer.NewContext(ctx, &peer.Peer{Addr: &net.TCPAddr{Port: port}}), &kestrelv1.SearchRequest{})
		return err
	}
	for search(1) == nil {
		continue
	}
	require.NoError(t, search(2))
}

func TestBulkRequestsCrowdOutOnlyEachOther(t *testing.T) {
	hub, fleet := transporttest.NewHub(), topologytest.Reference(1, 2)
	t.Cleanup(hub.Close)
	s := New("r0-s0", func() *topology.Topology { return fleet }, hub.Join("r0-s0"), nil, prometheus.NewRegistry())
	for _, bulk := range append(slices.Repeat([]bool{true}, 2*queueLength), false) {
		s.receive("r0-s1", wire.Encode(&searchwire.Message{Request: &searchwire.Request{Bulk: bulk}}))
	}
	require.False(t, (<-s.queries).message.Request.Bulk)
}

func TestAnOldLibraryIsToldOfLostHostsInWordsThatItKnows(t *testing.T) {
	reword := func(full, ordered bool) kestrelv1.Coverage_Gap {
		summary := &kestrelv1.SearchSummary{LimitReached: full, Coverage: []*kestrelv1.Coverage{{Gap: kestrelv1.Coverage_LOST_HOSTS}}}
		rewordLostHosts(summary, ordered)
		return summary.Coverage[0].Gap
	}
	require.Equal(t, kestrelv1.Coverage_TOO_OLD, reword(true, false))
	require.Equal(t, kestrelv1.Coverage_PARTIAL, reword(true, true))
	require.Equal(t, kestrelv1.Coverage_PARTIAL, reword(false, false))
}

// lastPage keeps the end of an answer.
type lastPage struct {
	kestrelv1.HostSearch_SearchServer
	ctx  context.Context
	page *kestrelv1.SearchPage
}

func (l *lastPage) Context() context.Context { return l.ctx }

func (l *lastPage) Send(page *kestrelv1.SearchPage) error {
	l.page = page
	return nil
}

func TestASearchGoesByTheTopologyThatEndedTheNodesSolitude(t *testing.T) {
	hub := transporttest.NewHub()
	t.Cleanup(hub.Close)
	var fleet, next atomic.Pointer[topology.Topology]
	fleet.Store(topologytest.Reference(1, 1))
	next.Store(fleet.Load())
	s := New("r0-s0", fleet.Load, hub.Join("r0-s0"), nil, prometheus.NewRegistry())
	s.FirstRun()
	s.Stranded = func() bool { fleet.Store(next.Load()); return false }
	go func() { _ = s.Run(t.Context()) }()
	whole := func() bool {
		answer := &lastPage{ctx: auth.With(t.Context(), auth.Anyone)}
		return s.Search(&kestrelv1.SearchRequest{}, answer) == nil && !answer.page.Summary.Incomplete
	}
	require.Eventually(t, whole, 30*time.Second, 50*time.Millisecond)
	next.Store(topologytest.Reference(1, 2))
	require.False(t, whole())
}

func TestADateThatSuggestsAFreezeEndsTheTrustInNearClocks(t *testing.T) {
	s, ctx := start(t)
	trusts := func(ahead time.Duration) bool {
		q, _, err := s.search(ctx, &kestrelv1.SearchRequest{TrustNearClocks: true, DateUs: time.Now().Add(ahead).UnixMicro()})
		require.NoError(t, err)
		return s.layout.Load().TrustsNearClocks(q)
	}
	require.True(t, trusts(0))
	require.False(t, trusts(time.Minute), "the caller's date has leapt")
	_, err := await(ctx, s, s.upkeep, func(_ clock.Time, done func(bool)) {
		s.standstill.lost, s.standstill.until = time.Second, clock.Forever
		done(true)
	})
	require.NoError(t, err)
	require.False(t, trusts(0), "the node's own has")
}

func TestAStallRefusesQueriesOnlyIfManyWait(t *testing.T) {
	refusedOf := func(askers int) (refused int) {
		s, ctx := start(t)
		stalled, resume, outcomes := make(chan struct{}), make(chan struct{}), make(chan error)
		s.post(func(clock.Time) {
			close(stalled)
			<-resume
		})
		<-stalled
		s.modestRate, s.rations = newFairRate(1000, 1000), newFairRate(1000, 1000)
		for range askers {
			go func() {
				_, _, err := s.search(ctx, &kestrelv1.SearchRequest{})
				outcomes <- err
			}()
		}
		require.Eventually(t, func() bool { return len(s.queries) == askers }, time.Minute, time.Millisecond)
		time.Sleep(gossip.Deadline + 50*time.Millisecond)
		close(resume)
		for range askers {
			if err := <-outcomes; err != nil {
				require.Equal(t, errTooBusy, err)
				refused++
			}
		}
		return refused
	}
	require.Zero(t, refusedOf(3))
	require.Equal(t, 9, refusedOf(mostRations+10))
}
