package gateway_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// The first attempt may be waiting in another node, and find the controller running when it arrives.
func TestTheRetryOfAHandoffIsNeverRefused(t *testing.T) {
	c := newCluster(t)
	api := c.api("r0-s1", auth.Anyone)
	token := c.session(api, "owner")
	acquired, err := api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: token, Key: "east/a"})
	require.NoError(t, err)
	handoff := &kestrelv1.ReleaseRequest{Session: token, Key: "east/a", Fence: acquired.Grant.Fence, To: "nobody@r0-s1", RequestId: 1}
	_, err = api.Release(c.ctx, handoff)
	requireFailure(t, kestrelv1.Failure_REFUSED, err)
	handoff.RequestId, handoff.Retry = 2, true
	_, err = api.Release(c.ctx, handoff)
	requireFailure(t, kestrelv1.Failure_UNKNOWN, err)
}

func TestADrainIsNotOverWhileNoCellHasCountedAHome(t *testing.T) {
	c := newCluster(t)
	c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"}).hold("east/a", "1")
	// This is what a drain sees that asks the new cell just before a move, and the old one just after.
	for _, step := range []wire.MoveStep_Step{wire.MoveStep_FREEZE, wire.MoveStep_FINISH} {
		c.do(east, &wire.Operation{Kind: &wire.Operation_Move{Move: &wire.MoveStep{Step: step, Home: "east", Epoch: 1, Target: uint64(west)}}})
	}
	drained, err := c.api("r1-s1", auth.Anyone).Drain(c.ctx, &kestrelv1.DrainRequest{Controller: "owner"})
	require.NoError(t, err)
	require.NotZero(t, drained.Remaining)
}

func TestAnAcquireGetsItsValueWhileAnotherConnectionHasFewerPrefixes(t *testing.T) {
	c := newCluster(t)
	require.NoError(t, c.open(c.nodes["r0-s0"].addr, client.Controller{Name: "maker"}).hold("east/a", "saved").Release(c.ctx))
	wide, narrow := c.api("r0-s1", tenant("tuner", "east/", "west/")), c.api("r0-s1", tenant("tuner", "west/"))
	token := c.session(wide, "tuner")
	// The cell's answer is held up until the other connection has spoken many times.
	c.hub.Drop(func(m transporttest.Message) bool { return m.To == "r0-s1" })
	answers := make(chan *kestrelv1.AcquireResponse, 1)
	go func() {
		acquired, _ := wide.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: token, Key: "east/a"})
		answers <- acquired
	}()
	for sequence := uint64(1); len(answers) == 0; sequence++ {
		_, err := narrow.Renew(c.ctx, &kestrelv1.RenewRequest{Session: token, Sequence: sequence})
		require.NoError(t, err)
		if sequence == 100 {
			c.hub.Drop(nil)
		}
	}
	require.Equal(t, "saved", string((<-answers).GetGrant().GetValue()))
}

func TestAnUnnumberedGrantWhoseAnswerMayBeLostDoesNotOutliveItsOpening(t *testing.T) {
	c := newCluster(t)
	first, second := c.api("r0-s1", auth.Anyone), c.api("r1-s1", auth.Anyone)
	open := &kestrelv1.OpenSessionRequest{Session: "a token of enough bytes", Name: "shell", Site: "r0-s1", TtlMs: 5000}
	_, err := first.OpenSession(c.ctx, open)
	require.NoError(t, err)
	sequence := uint64(0)
	renew := func(api kestrelv1.OwnershipClient) {
		sequence++
		_, _ = api.Renew(c.ctx, &kestrelv1.RenewRequest{Session: open.Session, Sequence: sequence})
	}
	owner := func(key string) string {
		got, _ := second.Get(c.ctx, &kestrelv1.GetRequest{Key: key})
		return cmp.Or(got.GetRecord(), &kestrelv1.Record{Owner: "unknown"}).Owner
	}
	_, err = first.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: open.Session, Key: "east/kept"})
	require.NoError(t, err)
	for range 3 {
		time.Sleep(limits.RenewalPeriod)
		renew(first)
	}
	lost, err := first.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: open.Session, Key: "east/lost"})
	require.NoError(t, err)
	open.Cursors = []*kestrelv1.Cursor{lost.Cursor}
	_, err = second.OpenSession(c.ctx, open)
	require.NoError(t, err)
	carried := time.Now()
	events, err := second.Events(c.ctx, &kestrelv1.EventsRequest{Session: open.Session})
	require.NoError(t, err)
	require.Eventually(t, func() bool { renew(second); return owner("east/lost") == "" }, patience, limits.RenewalPeriod)
	require.Greater(t, time.Since(carried), 5*time.Second, "the caller may have had the grant")
	require.Equal(t, "shell@r0-s1", owner("east/kept"))
	page, err := events.Recv()
	require.NoError(t, err)
	require.Equal(t, kestrelv1.SessionEvent_REVOKED, page.Events[0].Kind)
	require.Equal(t, lost.Grant.Fence, page.Events[0].Grant.Fence)
}

func TestAnUnnumberedGrantOutlivesItsOpeningOnceARenewalHasReturned(t *testing.T) {
	c := newCluster(t)
	first, second := c.api("r0-s1", auth.Anyone), c.api("r1-s1", auth.Anyone)
	open := &kestrelv1.OpenSessionRequest{Session: "a token of enough bytes", Name: "shell", Site: "r0-s1", TtlMs: 10000}
	_, err := first.OpenSession(c.ctx, open)
	require.NoError(t, err)
	kept, err := first.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: open.Session, Key: "east/kept"})
	require.NoError(t, err)
	_, err = first.Renew(c.ctx, &kestrelv1.RenewRequest{Session: open.Session, Sequence: 1})
	require.NoError(t, err)

	open.Cursors = []*kestrelv1.Cursor{kept.Cursor}
	_, err = second.OpenSession(c.ctx, open)
	require.NoError(t, err)
	_, err = second.Renew(c.ctx, &kestrelv1.RenewRequest{Session: open.Session, Sequence: 2})
	require.NoError(t, err)
	// Any acquire tells the cell of the new opening.
	_, err = second.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: open.Session, Key: "east/other", RequestId: 1})
	require.NoError(t, err)
	_, err = second.Put(c.ctx, &kestrelv1.PutRequest{Key: "east/kept", Fence: kept.Grant.Fence})
	require.NoError(t, err)
}

func TestUndoingASitesOwnDrainEndsNoOther(t *testing.T) {
	c := newCluster(t)
	c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"}).hold("east/a", "1")
	api := c.api("r1-s1", auth.Anyone)
	for _, drain := range []*kestrelv1.DrainRequest{{Controller: "owner"}, {Site: "r0-s1", OffDuty: true}, {Site: "r0-s1", OffDuty: true, Undo: true}} {
		_, err := api.Drain(c.ctx, drain)
		require.NoError(t, err)
	}
	stats, err := c.nodes["r2-s1"].caller.QueryCell(c.ctx, east, route.CellQuery{Query: &wire.Query{Kind: &wire.Query_Stats{Stats: &wire.StatsQuery{Controllers: true}}}})
	require.NoError(t, err)
	require.True(t, stats.Stats.Controllers[0].Draining)
}

// A restore can leave out a home that a running controller last heard of as moving.
func TestTheMoveOfAHomeThatDoesNotExistEnds(t *testing.T) {
	c := newCluster(t)
	api := c.api("r0-s1", auth.Anyone)
	opened, err := api.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Name: "owner", TtlMs: 10000, MovingHomes: []string{"nowhere"}})
	require.NoError(t, err)
	events, err := api.Events(c.ctx, &kestrelv1.EventsRequest{Session: opened.Session})
	require.NoError(t, err)
	pages := make(chan *kestrelv1.EventsResponse, 1)
	go func() {
		page, _ := events.Recv()
		pages <- page
	}()
	sequence := uint64(0)
	require.Eventually(t, func() bool {
		sequence++
		_, _ = api.Renew(c.ctx, &kestrelv1.RenewRequest{Session: opened.Session, Sequence: sequence})
		return len(pages) > 0
	}, patience, limits.RenewalPeriod)
	moved := (<-pages).GetEvents()
	require.Len(t, moved, 1)
	require.Equal(t, kestrelv1.SessionEvent_MOVED, moved[0].Kind)
	require.Equal(t, "nowhere", moved[0].Home)
}

// Past 256 overtaken acquires a floor stands for them, and an undated one is no newer until its session renews.
func TestAnUndatedAcquireIsNotRefusedForItsSessionsCancels(t *testing.T) {
	c := newCluster(t)
	api := c.api("r0-s1", auth.Anyone)
	opened, err := api.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Name: "undated", TtlMs: 10000})
	require.NoError(t, err)
	renew := func(sequence uint64) {
		_, err := api.Renew(c.ctx, &kestrelv1.RenewRequest{Session: opened.Session, Sequence: sequence})
		require.NoError(t, err)
	}
	renew(1)
	for id := range uint64(257) {
		_, err = api.Cancel(c.ctx, &kestrelv1.CancelRequest{Session: opened.Session, Key: "east/a", RequestId: id + 1})
		require.NoError(t, err)
	}
	_, err = api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: opened.Session, Key: "east/a", RequestId: 1000})
	requireFailure(t, kestrelv1.Failure_UNKNOWN, err)
	renew(2)
	_, err = api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: opened.Session, Key: "east/a", RequestId: 1001})
	require.NoError(t, err)
}
