package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/clock"
)

// reportedNode keeps the last request that had hosts. While it is deaf it answers none.
type reportedNode struct {
	kestrelv1.UnimplementedHostSearchServer
	site string
	// A stale node finds every report too old.
	stale bool
	deaf  atomic.Bool
	last  atomic.Pointer[kestrelv1.ReportRequest]
}

func (n *reportedNode) Report(ctx context.Context, request *kestrelv1.ReportRequest) (*kestrelv1.ReportResponse, error) {
	if n.deaf.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if len(request.Hosts) > 0 {
		n.last.Store(request)
	}
	return &kestrelv1.ReportResponse{Accepted: request.Clock != nil && !n.stale, Site: n.site, Clock: &kestrelv1.NodeClock{Epoch: 1, Microseconds: time.Now().UnixMicro()}}, nil
}

func dialReported(t *testing.T, nodes ...*reportedNode) *Client {
	var addrs []string
	for _, node := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer()
		kestrelv1.RegisterHostSearchServer(server, node)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		addrs = append(addrs, listener.Addr().String())
	}
	c, err := Dial(addrs)
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func TestASlowHostDoesNotAgeTheOthersOfItsCall(t *testing.T) {
	node, now := &reportedNode{}, time.Now()
	c := dialReported(t, node)
	require.NoError(t, c.Report(t.Context(), HostReport{ID: "quick", Measured: now}, HostReport{ID: "slow", Measured: now.Add(-4 * time.Second)}))
	require.InDeltaSlice(t, []uint64{4e6, 0}, node.last.Load().LaterUs, 1e5)
}

func TestReportsLeaveANodeThatIsConnectedButSilentAndComeBack(t *testing.T) {
	home, standIn := &reportedNode{}, &reportedNode{}
	c := dialReported(t, home, standIn)
	report := func() error { return c.Report(t.Context(), HostReport{ID: "h"}) }
	require.NoError(t, report())
	home.deaf.Store(true)
	require.NoError(t, report())
	require.NotNil(t, standIn.last.Load())
	home.deaf.Store(false)
	require.Eventually(t, func() bool { return report() == nil && standIn.last.Load().Hosts[0].Last }, time.Minute, 50*time.Millisecond)
}

func TestHostsAreRetiredFromAStandInThatNeverAnswered(t *testing.T) {
	home, mute, standIn := &reportedNode{}, &reportedNode{}, &reportedNode{}
	c := dialReported(t, home, mute, standIn)
	report := func() bool { return c.Report(t.Context(), HostReport{ID: "h"}) == nil }
	home.deaf.Store(true)
	mute.deaf.Store(true)
	require.Eventually(t, report, time.Minute, 50*time.Millisecond)
	mute.deaf.Store(false)
	require.Eventually(t, func() bool { return mute.last.Load() != nil && mute.last.Load().Hosts[0].Last }, time.Minute, 50*time.Millisecond)
}

func TestARetirementIsPlacedAfterEveryEarlierReport(t *testing.T) {
	node := &reportedNode{}
	c := dialReported(t, node)
	require.NoError(t, c.Report(t.Context(), HostReport{ID: "h"}))
	report := node.last.Load()
	require.NoError(t, c.Retire(t.Context(), "h"))
	require.NotZero(t, report.Sender)
	require.Equal(t, report.Sender, node.last.Load().Sender)
	require.Greater(t, node.last.Load().Serial, report.Serial)
}

func TestAWordThatMayHaveArrivedIsNotRefused(t *testing.T) {
	for name, call := range map[string]func(context.Context, *Client) error{
		"retire":   func(ctx context.Context, c *Client) error { return c.Retire(ctx, "h") },
		"announce": func(ctx context.Context, c *Client) error { return c.Announce(ctx, "h") },
		"report":   func(ctx context.Context, c *Client) error { return c.Report(ctx, HostReport{ID: "h", Last: true}) },
		"forget":   func(ctx context.Context, c *Client) error { return c.ForgetSilent(ctx) },
	} {
		for _, nodes := range [][]*reportedNode{{{}}, {{}, {}}} {
			c := dialReported(t, nodes...)
			require.NoError(t, c.Announce(t.Context(), "h"))
			nodes[0].deaf.Store(true)
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			require.ErrorIs(t, call(ctx, c), ErrUnknown, name)
			<-ctx.Done()
			require.ErrorIs(t, call(ctx, c), ErrRefused, "nothing is sent once the time is up")
			cancel()
		}
	}
}

func TestARetirementHasReachedTheStandInWhenItReturns(t *testing.T) {
	home, standIn := &reportedNode{}, &reportedNode{}
	c := dialReported(t, home, standIn)
	home.deaf.Store(true)
	require.NoError(t, c.Report(t.Context(), HostReport{ID: "h"}))
	home.deaf.Store(false)
	require.Eventually(t, func() bool { return !c.passedOver(c.reportNodes()[0]) }, time.Minute, 50*time.Millisecond)
	require.NoError(t, c.Retire(t.Context(), "h"))
	require.True(t, standIn.last.Load().Hosts[0].Last)
}

func TestReportsGoToTheOnlyListedNodeThoughASessionHasLeftIt(t *testing.T) {
	home, neighbour := &reportedNode{}, &reportedNode{}
	c := dialReported(t, home)
	away, err := c.node(dialReported(t, neighbour).listed[0])
	require.NoError(t, err)
	c.current = away
	require.NoError(t, c.Report(t.Context(), HostReport{ID: "h"}))
	require.NotNil(t, home.last.Load())
	home.deaf.Store(true)
	require.NoError(t, c.Report(t.Context(), HostReport{ID: "h"}))
	require.NotNil(t, neighbour.last.Load())
}

func TestARetirementAtAStandInNamesTheSitesThatWereSentNoLaterCall(t *testing.T) {
	home, standIn := &reportedNode{site: "home"}, &reportedNode{site: "stand-in"}
	c := dialReported(t, home, standIn)
	require.NoError(t, c.Announce(t.Context(), "h"))
	home.deaf.Store(true)
	require.NoError(t, c.Retire(t.Context(), "h"))
	retirement := standIn.last.Load()
	require.Equal(t, []string{"home"}, retirement.OtherSites)

	home.deaf.Store(false)
	require.Eventually(t, func() bool { return !c.passedOver(c.reportNodes()[0]) }, time.Minute, 50*time.Millisecond)
	require.NoError(t, c.Announce(t.Context(), "h"))
	require.Equal(t, retirement.Serial, home.last.Load().SerialElsewhere)

	overtaken := order{retirement.Sender, retirement.Serial}.request(retirement.Hosts)
	c.nodeClock.route(c.reportNodes()[1], overtaken)
	require.Empty(t, overtaken.OtherSites)
}

func TestALastReportThatIsTooOldIsNotRefused(t *testing.T) {
	c := dialReported(t, &reportedNode{stale: true})
	require.ErrorIs(t, c.Report(t.Context(), HostReport{ID: "h"}), ErrRefused)
	require.ErrorIs(t, c.Report(t.Context(), HostReport{ID: "h", Last: true}), ErrUnknown)
}

func TestAClientThatCallsSeldomLearnsThatItsNodeIsBack(t *testing.T) {
	home, standIn := &reportedNode{}, &reportedNode{}
	c := dialReported(t, home, standIn)
	home.deaf.Store(true)
	require.NoError(t, c.Retire(t.Context(), "h"))
	home.deaf.Store(false)
	require.Eventually(t, func() bool {
		c.nodeClock.Lock()
		defer c.nodeClock.Unlock()
		return len(c.nodeClock.failing) == 0
	}, 30*time.Second, 50*time.Millisecond)
}

func TestAReportIsNotDatedAnewByANodeThatRestartedDuringAFreeze(t *testing.T) {
	var n nodeClock
	hear := func(epoch uint32, reading time.Duration) {
		n.observe(nil, &kestrelv1.ReportResponse{Clock: &kestrelv1.NodeClock{Epoch: epoch, Microseconds: reading.Microseconds()}})
	}
	hear(1, time.Hour)
	born := clock.Now() - 1
	hear(2, 2*time.Hour)
	request := &kestrelv1.ReportRequest{}
	n.date(request, []clock.Time{born})
	require.EqualValues(t, 2, request.Clock.Epoch)
	require.Less(t, request.Clock.Microseconds, (90 * time.Minute).Microseconds())
}

func TestHostsAreRetiredFromAFirstNodeThatNeverAnswered(t *testing.T) {
	home, standIn := &reportedNode{site: "home"}, &reportedNode{}
	c := dialReported(t, home, standIn)
	home.deaf.Store(true)
	require.Eventually(t, func() bool { return c.Report(t.Context(), HostReport{ID: "h", Last: true}) == nil }, time.Minute, 50*time.Millisecond)
	home.deaf.Store(false)
	require.Eventually(t, func() bool { return home.last.Load() != nil && home.last.Load().Hosts[0].Last }, time.Minute, 50*time.Millisecond)
}
