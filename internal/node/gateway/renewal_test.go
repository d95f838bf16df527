package gateway_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/net/auth"
)

func TestAControllerWithOneAddressOutlivesItsNode(t *testing.T) {
	for name, fail := range map[string]func(*cluster){
		"cut off": func(c *cluster) { c.hub.Leave("r0-s1") },
		"dead":    func(c *cluster) { c.nodes["r0-s1"].stop() },
	} {
		t.Run(name, func(t *testing.T) {
			const ttl = 4 * time.Second
			c := newCluster(t)
			lease := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner", TTL: ttl}).hold("east/a", "1")
			fail(c)
			failedAt := time.Now()
			require.Eventually(t, func() bool { return lease.Deadline().After(failedAt.Add(2 * ttl)) }, patience, 10*time.Millisecond)
			_, err := lease.Put(c.ctx, []byte("2"))
			require.NoError(t, err)
		})
	}
}

func TestAGuestsRenewalsAloneDoNotKeepItsLeases(t *testing.T) {
	c := newCluster(t)
	own, neighbour := c.api("r0-s1", auth.Anyone), c.api("r0-s0", auth.Anyone)
	opened, err := own.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Name: "owner"})
	require.NoError(t, err)
	require.Equal(t, []string{c.nodes["r0-s0"].addr}, opened.Neighbours)
	acquired, err := own.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: opened.Session, Key: "east/a"})
	require.NoError(t, err)
	_, err = neighbour.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{
		Session: opened.Session, Name: "owner", Site: opened.Site, Guest: true, Cursors: []*kestrelv1.Cursor{acquired.Cursor},
	})
	require.NoError(t, err)
	sequence := uint64(0)
	require.Eventually(t, func() bool {
		sequence++
		renewed, err := neighbour.Renew(c.ctx, &kestrelv1.RenewRequest{Session: opened.Session, Sequence: sequence})
		return err == nil && renewed.Confirmations[0].Ended
	}, patience, 100*time.Millisecond)
}

func TestAStalledSessionsRenewalsDoNotKeepItsLeases(t *testing.T) {
	c := newCluster(t)
	api := c.api("r0-s1", auth.Anyone)
	opened, err := api.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Name: "owner"})
	require.NoError(t, err)
	_, err = api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: opened.Session, Key: "east/a"})
	require.NoError(t, err)
	sequence, neighbours := uint64(0), []string(nil)
	require.Eventually(t, func() bool {
		sequence++
		renewed, err := api.Renew(c.ctx, &kestrelv1.RenewRequest{Session: opened.Session, Sequence: sequence, Stalled: true})
		neighbours = append(neighbours, renewed.GetNeighbours()...)
		return err == nil && renewed.Confirmations[0].Ended
	}, patience, 100*time.Millisecond)
	require.Equal(t, opened.Neighbours, neighbours, "renewals tell of the neighbours once for each change")
}

func TestAGuestsOpeningThatComesLateMakesTheClientOpenAgain(t *testing.T) {
	c := newCluster(t)
	api := c.api("r0-s1", auth.Anyone)
	opened, err := api.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Name: "owner"})
	require.NoError(t, err)
	_, err = api.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Session: opened.Session, Name: "owner", Guest: true})
	require.NoError(t, err)
	// A node forgets a session that is not renewed, with the same error, but only later.
	ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
	defer cancel()
	events, err := api.Events(ctx, &kestrelv1.EventsRequest{Session: opened.Session})
	require.NoError(t, err)
	_, err = events.Recv()
	requireFailure(t, kestrelv1.Failure_NO_SESSION, err)
}

func TestInventedCursorsAreBounded(t *testing.T) {
	c := newCluster(t)
	api := c.api("r0-s1", auth.Anyone)
	open := func(session int, first uint64) (*kestrelv1.OpenSessionResponse, error) {
		request := &kestrelv1.OpenSessionRequest{Session: fmt.Sprintf("%016d", session), Name: "inventor"}
		for i := range uint64(4096) {
			request.Cursors = append(request.Cursors, &kestrelv1.Cursor{Cell: first - 64*i, Attachment: 1 << 60})
		}
		return api.OpenSession(c.ctx, request)
	}
	for round := range uint64(20) {
		opened, err := open(0, 1<<64-1-round)
		require.NoError(t, err)
		renewed, err := api.Renew(c.ctx, &kestrelv1.RenewRequest{Session: opened.Session, Sequence: round + 1})
		require.NoError(t, err)
		require.Len(t, renewed.Confirmations, 16)
	}
	var err error
	for session := 1; err == nil; session++ {
		require.Less(t, session, 1000)
		_, err = open(session, 1<<40)
	}
	requireFailure(t, kestrelv1.Failure_REFUSED, err)
}
