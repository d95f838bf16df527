package gateway_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/shared/limits"
)

func (c *cluster) session(api kestrelv1.OwnershipClient, name string) string {
	opened, err := api.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Name: name, TtlMs: uint32(limits.MaximumTTL.Milliseconds())})
	require.NoError(c.t, err)
	return opened.Session
}

func TestUnaryCallsTellOutcomesApart(t *testing.T) {
	c := newCluster(t)
	api := c.api("r0-s1", auth.Anyone)
	first, second := c.session(api, "first"), c.session(api, "second")
	acquired, err := api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: first, Key: "east/a"})
	require.NoError(t, err)
	fence := acquired.Grant.Fence
	put, err := api.Put(c.ctx, &kestrelv1.PutRequest{Key: "east/a", Fence: fence, Value: []byte("one")})
	require.NoError(t, err)

	_, err = api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: second, Key: "east/a"})
	require.Equal(t, "first@r0-s1", requireFailure(t, kestrelv1.Failure_HELD, err).Owner)
	_, err = api.Put(c.ctx, &kestrelv1.PutRequest{Key: "east/a", Fence: fence + 1})
	requireFailure(t, kestrelv1.Failure_FENCED, err)
	_, err = api.Put(c.ctx, &kestrelv1.PutRequest{Key: "east/a", Fence: fence, ExpectedVersion: new(uint64(7))})
	require.Equal(t, []uint64{put.Version}, requireFailure(t, kestrelv1.Failure_VERSION_MISMATCH, err).Versions)
	_, err = api.Get(c.ctx, &kestrelv1.GetRequest{Key: "east/none"})
	requireFailure(t, kestrelv1.Failure_NOT_FOUND, err)
	_, err = api.Release(c.ctx, &kestrelv1.ReleaseRequest{Session: first, Key: "east/a", Fence: fence, To: "nobody@r1-s1"})
	requireFailure(t, kestrelv1.Failure_REFUSED, err)
	_, err = api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: "never opened anywhere", Key: "east/b"})
	requireFailure(t, kestrelv1.Failure_NO_SESSION, err)

	queued, err := api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: second, Key: "east/a", Queue: true, RequestId: 1})
	require.NoError(t, err)
	require.Nil(t, queued.Grant)
	events, err := api.Events(c.ctx, &kestrelv1.EventsRequest{Session: second})
	require.NoError(t, err)
	_, err = api.CloseSession(c.ctx, &kestrelv1.CloseSessionRequest{Session: first})
	require.NoError(t, err)
	pushed, err := events.Recv()
	require.NoError(t, err)
	grant := pushed.Events[0].Grant
	require.Equal(t, "one", string(grant.Value))
	require.EqualValues(t, 1, grant.RequestId)
	require.Greater(t, grant.Fence, fence)
}

func TestBadInputNamesItsCause(t *testing.T) {
	c := newCluster(t)
	api := c.api("r0-s1", auth.Anyone)
	batch := func(request *kestrelv1.BatchRequest, mutations ...*kestrelv1.Mutation) error {
		request.Mutations = mutations
		_, err := api.Batch(c.ctx, request)
		return err
	}
	write := func(mutations ...*kestrelv1.Mutation) error { return batch(&kestrelv1.BatchRequest{}, mutations...) }
	open := func(request *kestrelv1.OpenSessionRequest) error {
		_, err := api.OpenSession(c.ctx, request)
		return err
	}
	_, longPage := api.List(c.ctx, &kestrelv1.ListRequest{Limit: limits.ListRecords + 1})
	_, vagueDrain := api.Drain(c.ctx, &kestrelv1.DrainRequest{})
	_, namelessWait := api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: c.session(api, "waiter"), Key: "east/a", Queue: true})
	a := &kestrelv1.Mutation{Key: "east/a"}
	for cause, err := range map[string]error{
		"home/name":          write(&kestrelv1.Mutation{Key: "bare"}),
		"unknown home":       write(&kestrelv1.Mutation{Key: "nowhere/a"}),
		"key is":             write(&kestrelv1.Mutation{Key: "east/" + strings.Repeat("k", limits.KeyBytes)}),
		"value is":           write(&kestrelv1.Mutation{Key: "east/a", Value: make([]byte, limits.ValueBytes+1)}),
		"batch has 0":        write(),
		"twice":              write(a, a),
		"one home":           write(a, &kestrelv1.Mutation{Key: "west/a"}),
		"needs a session":    write(&kestrelv1.Mutation{Key: "east/a", Sequence: 1}),
		"can be retried":     batch(&kestrelv1.BatchRequest{Retry: true}, a),
		"TTL":                open(&kestrelv1.OpenSessionRequest{TtlMs: 1}),
		"token is 5 bytes":   open(&kestrelv1.OpenSessionRequest{Session: "short"}),
		"needs a pool":       open(&kestrelv1.OpenSessionRequest{Capacity: 1}),
		"cursor":             open(&kestrelv1.OpenSessionRequest{Cursors: []*kestrelv1.Cursor{{}}}),
		"needs a request ID": namelessWait,
		"at most 1000":       longPage,
		"names exactly one":  vagueDrain,
	} {
		require.Contains(t, requireFailure(t, kestrelv1.Failure_INVALID, err).Message, cause)
	}
}

func TestOneIdentityCannotTakeEverySession(t *testing.T) {
	c := newCluster(t)
	greedy := c.api("r0-s1", tenant("greedy", "east/"))
	var last string
	for range 4096 {
		last = c.session(greedy, "greedy")
	}
	_, err := greedy.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{})
	requireFailure(t, kestrelv1.Failure_REFUSED, err)
	_, err = greedy.CloseSession(c.ctx, &kestrelv1.CloseSessionRequest{Session: last})
	require.NoError(t, err)
	c.session(greedy, "greedy")
	c.session(c.api("r0-s1", tenant("modest", "east/")), "modest")
}

func TestCallersKeepToTheirOwn(t *testing.T) {
	c := newCluster(t)
	alice := c.api("r0-s1", auth.Identity{Role: auth.RoleController, Name: "alice", Prefixes: []string{"east/"}})
	bob := c.api("r0-s1", auth.Identity{Role: auth.RoleController, Name: "bob", Prefixes: []string{"east/", "west/"}})
	token := c.session(alice, "alice")
	acquired, err := alice.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: token, Key: "east/a"})
	require.NoError(t, err)

	_, err = bob.Renew(c.ctx, &kestrelv1.RenewRequest{Session: token, Sequence: 1})
	requireFailure(t, kestrelv1.Failure_NO_SESSION, err)
	_, err = bob.Put(c.ctx, &kestrelv1.PutRequest{Key: "east/a", Fence: acquired.Grant.Fence})
	requireFailure(t, kestrelv1.Failure_FENCED, err)
	_, err = alice.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: token, Key: "west/a"})
	requireFailure(t, kestrelv1.Failure_DENIED, err)
	_, err = alice.List(c.ctx, &kestrelv1.ListRequest{})
	requireFailure(t, kestrelv1.Failure_DENIED, err)
	_, err = alice.Revoke(c.ctx, &kestrelv1.RevokeRequest{Key: "east/a"})
	requireFailure(t, kestrelv1.Failure_DENIED, err)

	// Alice deals with the cell of "far", but may not be handed its records.
	own := c.session(c.api("r0-s1", auth.Anyone), "operator")
	operator := c.api("r0-s1", auth.Anyone)
	acquired, err = operator.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: own, Key: "far/a"})
	require.NoError(t, err)
	_, err = operator.Release(c.ctx, &kestrelv1.ReleaseRequest{Session: own, Key: "far/a", Fence: acquired.Grant.Fence, To: "alice@r0-s1"})
	requireFailure(t, kestrelv1.Failure_REFUSED, err)
}

func TestRetryOnAnotherNodeAppliesOnce(t *testing.T) {
	c := newCluster(t)
	api := c.api("r0-s1", auth.Anyone)
	token := c.session(api, "writer")
	acquired, err := api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: token, Key: "east/a"})
	require.NoError(t, err)
	write := &kestrelv1.BatchRequest{Session: token, RequestId: 2, Mutations: []*kestrelv1.Mutation{{Key: "east/a", Fence: acquired.Grant.Fence, Sequence: 1}}}
	first, err := api.Batch(c.ctx, write)
	require.NoError(t, err)
	write.Retry = true
	again, err := c.api("r2-s1", auth.Anyone).Batch(c.ctx, write)
	require.NoError(t, err)
	require.Equal(t, first.Versions, again.Versions)
}

func TestConfirmationWaitsForTheRevocationBeforeIt(t *testing.T) {
	c := newCluster(t)
	api := c.api("r0-s1", auth.Anyone)
	token, sequence := c.session(api, "slow"), uint64(0)
	confirmed := func() *kestrelv1.Confirmation {
		time.Sleep(limits.RenewalPeriod)
		sequence++
		renewed, err := api.Renew(c.ctx, &kestrelv1.RenewRequest{Session: token, Sequence: sequence})
		require.NoError(t, err)
		return renewed.Confirmations[0]
	}
	_, err := api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: token, Key: "east/a"})
	require.NoError(t, err)
	for confirmed().Sequence == 0 {
		require.NoError(t, c.ctx.Err())
	}
	_, err = api.Revoke(c.ctx, &kestrelv1.RevokeRequest{Key: "east/a", Force: true})
	require.NoError(t, err)
	c.awaitApplied(east)
	// The node learns of it with its next touch.
	untilTouch := uint64(permit.OverdueAfter/limits.RenewalPeriod) + 2
	before := sequence + untilTouch
	for range untilTouch + 4 {
		require.LessOrEqual(t, confirmed().Sequence, before)
	}

	events, err := api.Events(c.ctx, &kestrelv1.EventsRequest{Session: token})
	require.NoError(t, err)
	revoked, err := events.Recv()
	require.NoError(t, err)
	require.Equal(t, kestrelv1.SessionEvent_REVOKED, revoked.Events[0].Kind)
	for {
		if confirmation := confirmed(); confirmation.Sequence > before {
			require.Equal(t, revoked.Cursor.Position, confirmation.Barrier)
			return
		}
	}
}

func TestWithoutAMajorityAnAcquireFailsInTime(t *testing.T) {
	c := newLoneCluster(t)
	api := c.api("r0-s1", auth.Anyone)
	token := c.session(api, "hopeful")
	for _, site := range voters[east] {
		c.nodes[site].stop()
	}
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	_, err := api.Acquire(ctx, &kestrelv1.AcquireRequest{Session: token, Key: "east/a"})
	requireFailure(t, kestrelv1.Failure_REFUSED, err)
}

func TestListPagesAcrossCellsInKeyOrder(t *testing.T) {
	c := newCluster(t)
	owner, api := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"}), c.api("r1-s1", auth.Anyone)
	var want []string
	for _, home := range []string{"east", "far", "west"} {
		for i := range 3 {
			want = append(want, owner.hold(fmt.Sprintf("%s/%d", home, i), "value").Key())
		}
	}
	for limit := range uint32(5) {
		var got []string
		request := &kestrelv1.ListRequest{Limit: limit, Owner: "owner", Values: true}
		for more := true; more; more = request.After != "" {
			page, err := api.List(c.ctx, request)
			require.NoError(t, err)
			for _, record := range page.Records {
				got = append(got, record.Key)
			}
			request.After = page.Next
		}
		require.Equal(t, want, got, "limit %d", limit)
	}
}

func TestListContinuesAtTheNearestReplicaUnlessThatLags(t *testing.T) {
	c := newCluster(t)
	owner, api := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"}), c.api("r2-s1", auth.Anyone)
	owner.hold("east/a", "first")
	second := owner.hold("east/b", "old")
	before, err := api.List(c.ctx, &kestrelv1.ListRequest{Prefix: "east/", Limit: 1})
	require.NoError(t, err)
	// Touches add entries at any time, so only now can the replica be known to have all that the page saw.
	c.awaitApplied(east)

	c.hub.Drop(func(m transporttest.Message) bool { return m.To == "r2-s0" && m.Lane == transport.LaneLog })
	_, err = second.Put(c.ctx, []byte("new"))
	require.NoError(t, err)
	after, err := api.List(c.ctx, &kestrelv1.ListRequest{Prefix: "east/", Limit: 1})
	require.NoError(t, err)
	for want, first := range map[string]*kestrelv1.ListResponse{"old": before, "new": after} {
		page, err := api.List(c.ctx, &kestrelv1.ListRequest{Prefix: "east/", Values: true, After: first.Next, ReadAt: first.ReadAt})
		require.NoError(t, err)
		require.Equal(t, want, string(page.Records[0].Value))
	}
}

func TestWatchResumesOnAnotherNode(t *testing.T) {
	c := newCluster(t)
	owner := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"})
	lease := owner.hold("east/watched", "before")
	watch, err := c.api("r1-s1", auth.Anyone).Watch(c.ctx, &kestrelv1.WatchRequest{Prefix: "east/w"})
	require.NoError(t, err)
	started, err := watch.Recv()
	require.NoError(t, err)
	require.Empty(t, started.Changes)
	owner.hold("east/other", "unseen")
	_, err = lease.Put(c.ctx, []byte("after"))
	require.NoError(t, err)

	resumed, err := c.api("r2-s1", auth.Anyone).Watch(c.ctx, &kestrelv1.WatchRequest{Prefix: "east/w", After: &started.Revision})
	require.NoError(t, err)
	for _, stream := range []kestrelv1.Ownership_WatchClient{watch, resumed} {
		var next *kestrelv1.WatchResponse
		for len(next.GetChanges()) == 0 {
			next, err = stream.Recv()
			require.NoError(t, err)
		}
		require.Len(t, next.Changes, 1)
		require.Equal(t, "after", string(next.Changes[0].Record.Value))
	}
}

// The caller may have had the grant as an event, and would then believe in a cancelled lease.
func TestOnlyWhoeverChoseItsIDCancelsAnUnknownAcquire(t *testing.T) {
	c := newLoneCluster(t)
	api := c.api("r0-s1", auth.Anyone)
	token := c.session(api, "unsure")
	owner := func(key string) string {
		read, err := api.Get(c.ctx, &kestrelv1.GetRequest{Key: key})
		require.NoError(t, err)
		return read.Record.Owner
	}
	_, err := api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: token, Key: "east/first"})
	require.NoError(t, err)

	c.hub.Drop(func(m transporttest.Message) bool { return m.To == "r0-s1" })
	// Both go at once: a node that has noticed the silence sends nothing, and rightly refuses.
	failures := make(chan error, 2)
	for id, key := range []string{"east/nodes", "east/callers"} {
		go func() {
			ctx, cancel := context.WithTimeout(c.ctx, time.Second)
			defer cancel()
			_, err := api.Acquire(ctx, &kestrelv1.AcquireRequest{Session: token, Key: key, RequestId: uint64(id)})
			failures <- err
		}()
	}
	requireFailure(t, kestrelv1.Failure_UNKNOWN, <-failures)
	requireFailure(t, kestrelv1.Failure_UNKNOWN, <-failures)
	c.hub.Drop(nil)
	require.Eventually(t, func() bool { return owner("east/nodes") == "" }, patience, 10*time.Millisecond)
	for range 50 {
		require.Equal(t, "unsure@r0-s1", owner("east/callers"))
		time.Sleep(10 * time.Millisecond)
	}
}

func TestSessionThatMissedRevocationsLosesItsAttachment(t *testing.T) {
	const revocations = 1100
	c := newLoneCluster(t)
	api := c.api("r0-s1", auth.Anyone)
	token := c.session(api, "deaf")
	// However long the revocations take, the session must not expire.
	ended := make(chan error, 1)
	go func() {
		beat := time.Tick(limits.RenewalPeriod)
		for sequence := uint64(1); ; sequence++ {
			<-beat
			renewed, err := api.Renew(c.ctx, &kestrelv1.RenewRequest{Session: token, Sequence: sequence})
			if err != nil || slices.ContainsFunc(renewed.Confirmations, (*kestrelv1.Confirmation).GetEnded) {
				ended <- err
				return
			}
		}
	}()
	var revoking sync.WaitGroup
	// A cell keeps at most two notices for each lease that the session has held at one time.
	for range 3 {
		for i := range revocations {
			revoking.Go(func() {
				key := fmt.Sprint("east/", i)
				_, err := api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: token, Key: key})
				assert.NoError(t, err)
				_, err = api.Revoke(c.ctx, &kestrelv1.RevokeRequest{Key: key, Force: true})
				assert.NoError(t, err)
			})
		}
		revoking.Wait()
	}
	_, err := api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: token, Key: "east/kept"})
	require.NoError(t, err)
	c.awaitApplied(east)

	require.Empty(t, ended)
	_, err = api.Events(c.ctx, &kestrelv1.EventsRequest{Session: token})
	require.NoError(t, err)
	require.NoError(t, <-ended)
	kept, err := api.Get(c.ctx, &kestrelv1.GetRequest{Key: "east/kept"})
	require.NoError(t, err)
	require.Equal(t, "deaf@r0-s1", kept.Record.Owner, "nobody else may have it while the client could still believe")
}
