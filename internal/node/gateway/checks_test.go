package gateway_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/shared/limits"
)

func TestAWaiterIsSentALargePageOnceItsOwnerIsCutOff(t *testing.T) {
	page := waitersFirstPage(t, 10)
	require.Empty(t, page.GetEvents())
	require.Greater(t, len(page.GetPadding()), 1500)
}

func TestAWaiterIsCheckedIfANewCellsOwnerIsCutOffAtOnce(t *testing.T) {
	page := waitersFirstPage(t, 0)
	require.Empty(t, page.GetEvents())
	require.NotEmpty(t, page.GetPadding())
}

// waitersFirstPage has a large record's owner say that it is stalled, after some healthy renewals.
func waitersFirstPage(t *testing.T, healthy uint64) *kestrelv1.EventsResponse {
	c := newCluster(t)
	api := c.api("r0-s1", auth.Anyone)
	acquire := func(name string) (*overrun, *kestrelv1.Grant) {
		open := &kestrelv1.OpenSessionRequest{Session: "a token of the " + name, Name: name, TtlMs: uint32(limits.MaximumTTL.Milliseconds())}
		_, err := api.OpenSession(c.ctx, open)
		require.NoError(t, err)
		answer, err := api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: open.Session, Key: "east/large", Queue: true, RequestId: 1})
		require.NoError(t, err)
		return &overrun{cluster: c, open: open}, answer.Grant
	}
	owner, grant := acquire("owner")
	_, err := api.Put(c.ctx, &kestrelv1.PutRequest{Key: grant.Key, Fence: grant.Fence, Value: []byte(strings.Repeat("x", 4<<10))})
	require.NoError(t, err)
	waiter, _ := acquire("waiter")
	events, err := api.Events(c.ctx, &kestrelv1.EventsRequest{Session: waiter.open.Session})
	require.NoError(t, err)
	pages := make(chan *kestrelv1.EventsResponse, 1)
	go func() {
		page, _ := events.Recv()
		pages <- page
	}()
	for len(pages) == 0 {
		waiter.renew(api)
		owner.sequence++
		_, err = api.Renew(c.ctx, &kestrelv1.RenewRequest{Session: owner.open.Session, Sequence: owner.sequence, Stalled: owner.sequence > healthy})
		require.NoError(t, err)
		time.Sleep(limits.RenewalPeriod)
	}
	return <-pages
}
