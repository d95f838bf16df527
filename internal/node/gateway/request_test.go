package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/shared/limits"
)

// slowOwner holds a record of the pool "pool", and heeds no recall.
type slowOwner struct {
	*cluster
	api     kestrelv1.OwnershipClient
	release *kestrelv1.ReleaseRequest
	events  kestrelv1.Ownership_EventsClient
}

func (c *cluster) slowOwner(key string) slowOwner {
	api := c.api("r0-s0", auth.Anyone)
	opened, err := api.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Name: "slow", Pool: "pool", TtlMs: uint32(limits.MaximumTTL.Milliseconds())})
	require.NoError(c.t, err)
	acquired, err := api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: opened.Session, Key: key})
	require.NoError(c.t, err)
	events, err := api.Events(c.ctx, &kestrelv1.EventsRequest{Session: opened.Session})
	require.NoError(c.t, err)
	return slowOwner{c, api, &kestrelv1.ReleaseRequest{Session: opened.Session, Key: key, Fence: acquired.Grant.Fence}, events}
}

func (o slowOwner) handOffOnceRecalled(to string) {
	for recalled := false; !recalled; {
		page, err := o.events.Recv()
		require.NoError(o.t, err)
		recalled = len(page.Events) > 0
	}
	o.release.To = to
	_, err := o.api.Release(o.ctx, o.release)
	require.NoError(o.t, err)
}

func TestARequestEndsWhenItsRecordIsHandedToAnotherPool(t *testing.T) {
	c := newCluster(t)
	owner, addr := c.slowOwner("east/a"), c.nodes["r0-s0"].addr
	c.open(addr, client.Controller{Name: "stranger", Pool: "other"})
	asker, outcome := c.open(addr, client.Controller{Name: "asker", Pool: "pool"}), make(chan error, 1)
	go func() {
		_, err := asker.Request(c.ctx, "east/a")
		outcome <- err
	}()
	owner.handOffOnceRecalled("stranger")
	require.ErrorIs(t, <-outcome, client.ErrHeld)
	record, err := asker.client.Get(c.ctx, "east/a")
	require.NoError(t, err)
	require.Empty(t, record.Queue)
}

func TestAnAcquireKeepsThePlaceThatARequestForAnotherPoolsRecordHasUsed(t *testing.T) {
	c := newCluster(t)
	owner, addr := c.slowOwner("east/a"), c.nodes["r0-s0"].addr
	stranger := c.open(addr, client.Controller{Name: "stranger", Pool: "other"})
	asker, later := c.open(addr, client.Controller{Name: "asker", Pool: "pool"}), c.open(addr, client.Controller{Name: "later", Pool: "pool"})
	granted, outcome := make(chan *controller, 2), make(chan error, 1)
	for i, waiter := range []*controller{asker, later} {
		go func() {
			if _, err := waiter.Acquire(c.ctx, "east/a"); err == nil {
				granted <- waiter
			}
		}()
		require.Eventually(t, func() bool {
			record, _ := asker.client.Get(c.ctx, "east/a")
			return len(record.Queue) > i
		}, patience, 10*time.Millisecond)
	}
	go func() {
		_, err := asker.Request(c.ctx, "east/a")
		outcome <- err
	}()
	owner.handOffOnceRecalled("stranger")
	require.ErrorContains(t, <-outcome, "stranger@r0-s0")
	require.NoError(t, stranger.awaitPush().Release(c.ctx))
	require.Same(t, asker, <-granted)
}

func TestASessionThatHasTheTokenOfAClosedOneGetsNoneOfItsAnswers(t *testing.T) {
	const token = "the secret of this job"
	c := newCluster(t)
	api := c.api("r0-s0", auth.Anyone)
	for _, value := range []string{"first", "second"} {
		_, err := api.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Session: token, Name: "job", TtlMs: uint32(limits.MaximumTTL.Milliseconds())})
		require.NoError(t, err)
		acquired, err := api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: token, Key: "east/a"})
		require.NoError(t, err)
		mutation := &kestrelv1.Mutation{Key: "east/a", Fence: acquired.Grant.Fence, Value: []byte(value), Sequence: 1}
		_, err = api.Batch(c.ctx, &kestrelv1.BatchRequest{Session: token, RequestId: 1, Mutations: []*kestrelv1.Mutation{mutation}})
		require.NoError(t, err)
		_, err = api.Release(c.ctx, &kestrelv1.ReleaseRequest{Session: token, RequestId: 2, Key: "east/a", Fence: mutation.Fence})
		require.NoError(t, err)
		got, err := api.Get(c.ctx, &kestrelv1.GetRequest{Key: "east/a"})
		require.NoError(t, err)
		require.Equal(t, []string{value, ""}, []string{string(got.Record.Value), got.Record.Owner})
		_, err = api.CloseSession(c.ctx, &kestrelv1.CloseSessionRequest{Session: token})
		require.NoError(t, err)
	}
}
