package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/shared/limits"
)

func tenant(name string, prefixes ...string) auth.Identity {
	return auth.Identity{Role: auth.RoleController, Name: name, Prefixes: prefixes}
}

// tappedStream shows each grant that a node pushes. The client library hides those that it gives straight back.
type tappedStream struct {
	grpc.ServerStream
	see func(*kestrelv1.Grant)
}

func (s tappedStream) SendMsg(message any) error {
	response, _ := message.(*kestrelv1.EventsResponse)
	for _, event := range response.GetEvents() {
		if event.Kind == kestrelv1.SessionEvent_GRANTED {
			s.see(event.Grant)
		}
	}
	return s.ServerStream.SendMsg(message)
}

func tapGrants(see func(*kestrelv1.Grant)) grpc.ServerOption {
	return grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		return handle(server, tappedStream{stream, see})
	})
}

func requireUseless(t *testing.T, grant *kestrelv1.Grant) {
	t.Helper()
	require.Empty(t, grant.Value, grant.Key)
	require.Zero(t, grant.Version, grant.Key)
	require.True(t, grant.Recalled, grant.Key)
}

func TestASessionFollowsItsNarrowedCertificate(t *testing.T) {
	for _, second := range []string{"r0-s1", "r1-s1"} {
		t.Run(second, func(t *testing.T) {
			c := newCluster(t)
			wide, narrow, pushed := c.listen(), c.listen(), make(chan *kestrelv1.Grant, 1<<12)
			c.serve(c.nodes[second], narrow, tenant("billing", "east/"), tapGrants(func(grant *kestrelv1.Grant) { pushed <- grant }))
			revoke := c.serve(c.nodes["r0-s1"], wide, tenant("billing", "east/", "far/"))
			heir := c.open(wide.Addr().String(), client.Controller{Name: "heir", Pool: "pool", Capacity: 10}, narrow.Addr().String())
			require.NoError(t, heir.WaitStandby(c.ctx))
			kept, outside := heir.hold("east/kept", "value"), heir.hold("far/held", "value")
			owner := c.open(c.nodes["r2-s1"].addr, client.Controller{Name: "owner", Pool: "pool"})
			owner.hold("far/secret", "value")
			owner.hold("east/open", "value")

			revoke()
			_, err := owner.Acquire(c.ctx, outside.Key())
			require.NoError(t, err)
			require.Error(t, outside.Err())
			require.NoError(t, owner.Close(c.ctx))
			require.Equal(t, "east/open", heir.awaitPush().Key())
			require.NoError(t, kept.Err())
			// A cell that has yet to hear of the new certificate may deal the record, which is then given straight back.
			require.Eventually(t, func() bool {
				record, err := owner.client.Get(c.ctx, "far/secret")
				return err == nil && record.Owner == ""
			}, patience, 10*time.Millisecond)
			for _, lease := range heir.Leases() {
				value, _ := lease.Value()
				require.True(t, strings.HasPrefix(lease.Key(), "east/") || len(value) == 0, "the heir has the value of %s", lease.Key())
			}
			var inside []string
			for len(pushed) > 0 {
				if grant := <-pushed; strings.HasPrefix(grant.Key, "east/") {
					inside = append(inside, grant.Key)
				} else {
					requireUseless(t, grant)
				}
			}
			require.Contains(t, inside, "east/open")
		})
	}
}

// A node declares a session's prefixes when the session renews there. This one never does, so the cell goes by the old ones.
func TestAGrantDealtBeforeACellHearsOfANarrowedCertificateComesEmpty(t *testing.T) {
	c := newCluster(t)
	owner := c.open(c.nodes["r2-s1"].addr, client.Controller{Name: "owner", Pool: "pool"})
	owner.hold("far/secret", "value")
	wide, narrow := c.api("r0-s1", tenant("billing", "east/", "far/")), c.api("r1-s1", tenant("billing", "east/"))
	open := &kestrelv1.OpenSessionRequest{
		Session: "a token of sixteen bytes", Name: "heir", Site: "r0-s1", Pool: "pool", Capacity: 10, TtlMs: uint32(limits.MaximumTTL.Milliseconds()),
	}
	_, err := wide.OpenSession(c.ctx, open)
	require.NoError(t, err)
	heir := &overrun{cluster: c, open: open}
	var status *kestrelv1.RenewResponse
	for !status.GetStandingBy() {
		time.Sleep(limits.RenewalPeriod)
		heir.sequence++
		status, err = wide.Renew(c.ctx, &kestrelv1.RenewRequest{Session: open.Session, Sequence: heir.sequence})
		require.NoError(t, err)
	}
	for _, confirmation := range status.Confirmations {
		open.Cursors = append(open.Cursors, &kestrelv1.Cursor{Cell: confirmation.Cell, Attachment: confirmation.Attachment})
	}
	// An offer of capacity would carry the prefixes too.
	open.Capacity = 0
	_, err = narrow.OpenSession(c.ctx, open)
	require.NoError(t, err)
	events, err := narrow.Events(c.ctx, &kestrelv1.EventsRequest{Session: open.Session})
	require.NoError(t, err)

	var page *kestrelv1.EventsResponse
	heir.renewWhile(wide, func() {
		for err = owner.Close(c.ctx); err == nil && len(page.GetEvents()) == 0; {
			page, err = events.Recv()
		}
	})
	require.NoError(t, err)
	require.Equal(t, "far/secret", page.Events[0].Grant.GetKey())
	requireUseless(t, page.Events[0].Grant)
}

// No node or cell can have heard of the narrower certificate when this record is dealt, and its session sees the same.
func TestAGrantDealtBeforeANarrowedCertificateIsFirstUsedComesEmptyToo(t *testing.T) {
	c := newCluster(t)
	owner := c.open(c.nodes["r2-s1"].addr, client.Controller{Name: "owner", Pool: "pool"})
	owner.hold("far/secret", "value")
	wide := c.api("r0-s1", tenant("billing", "east/", "far/"))
	open := &kestrelv1.OpenSessionRequest{
		Session: "a token of sixteen bytes", Name: "heir", Pool: "pool", Capacity: 10, TtlMs: uint32(limits.MaximumTTL.Milliseconds()),
	}
	_, err := wide.OpenSession(c.ctx, open)
	require.NoError(t, err)
	heir := &overrun{cluster: c, open: open}
	heir.renewWhile(wide, func() {
		assert.NoError(t, owner.Close(c.ctx))
		assert.Eventually(t, func() bool {
			record, err := owner.client.Get(c.ctx, "far/secret")
			return err == nil && record.Owner == "heir@r0-s1"
		}, patience, 10*time.Millisecond)
	})

	narrow := c.api("r0-s1", tenant("billing", "east/"))
	events, err := narrow.Events(c.ctx, &kestrelv1.EventsRequest{Session: open.Session})
	require.NoError(t, err)
	page, err := events.Recv()
	require.NoError(t, err)
	require.Equal(t, "far/secret", page.Events[0].Grant.GetKey())
	requireUseless(t, page.Events[0].Grant)
}

// overrun is a session, driven by hand, with more notices than its cell keeps.
type overrun struct {
	*cluster
	open     *kestrelv1.OpenSessionRequest
	sequence uint64
	// upToDate is the cursor of a client that has read them all.
	upToDate *kestrelv1.Cursor
}

const overrunTTL = 3 * time.Second

func (o *overrun) renew(api kestrelv1.OwnershipClient) *kestrelv1.Confirmation {
	o.sequence++
	response, err := api.Renew(o.ctx, &kestrelv1.RenewRequest{Session: o.open.Session, Sequence: o.sequence})
	require.NoError(o.t, err)
	if len(response.Confirmations) == 0 {
		return nil
	}
	return response.Confirmations[0]
}

// renewWhile keeps the session alive for as long as a call takes.
func (o *overrun) renewWhile(api kestrelv1.OwnershipClient, call func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		call()
	}()
	for {
		o.renew(api)
		select {
		case <-done:
			return
		case <-time.After(limits.RenewalPeriod):
		}
	}
}

func (o *overrun) carry(api kestrelv1.OwnershipClient, cursor *kestrelv1.Cursor) {
	o.open.Cursors = []*kestrelv1.Cursor{cursor}
	_, err := api.OpenSession(o.ctx, o.open)
	require.NoError(o.t, err)
	_, err = api.Events(o.ctx, &kestrelv1.EventsRequest{Session: o.open.Session})
	require.NoError(o.t, err)
}

// newOverrun leaves the session holding "east/kept".
func newOverrun(t *testing.T) (*overrun, kestrelv1.OwnershipClient) {
	o := &overrun{cluster: newCluster(t), open: &kestrelv1.OpenSessionRequest{
		Session: "a token of sixteen bytes", Name: "owner", Site: "r0-s1", TtlMs: uint32(overrunTTL.Milliseconds()),
	}}
	api := o.api("r0-s1", auth.Anyone)
	_, err := api.OpenSession(o.ctx, o.open)
	require.NoError(t, err)
	acquire := func(key string) *kestrelv1.AcquireResponse {
		response, err := api.Acquire(o.ctx, &kestrelv1.AcquireRequest{Session: o.open.Session, Key: key})
		assert.NoError(t, err)
		return response
	}
	o.renewWhile(api, func() {
		deletes := make([]*kestrelv1.Mutation, 5*limits.BatchRecords)
		for batch := range slices.Chunk(deletes, limits.BatchRecords) {
			var acquiring sync.WaitGroup
			for i := range batch {
				key := fmt.Sprint("east/", i)
				acquiring.Go(func() {
					batch[i] = &kestrelv1.Mutation{Key: key, Fence: acquire(key).GetGrant().GetFence(), Delete: true}
				})
			}
			acquiring.Wait()
			_, err := api.Batch(o.ctx, &kestrelv1.BatchRequest{Mutations: batch})
			assert.NoError(t, err)
		}
		o.upToDate = acquire("east/kept").GetCursor()
	})
	require.False(t, t.Failed())
	return o, api
}

func (o *overrun) fallBehind(api kestrelv1.OwnershipClient) {
	o.carry(api, &kestrelv1.Cursor{Cell: o.upToDate.Cell, Attachment: o.upToDate.Attachment})
	for !o.renew(api).GetEnded() {
		time.Sleep(10 * time.Millisecond)
	}
}

func (o *overrun) owner(api kestrelv1.OwnershipClient) string {
	response, err := api.Get(o.ctx, &kestrelv1.GetRequest{Key: "east/kept"})
	assert.NoError(o.t, err)
	return response.GetRecord().GetOwner()
}

func TestANodeThatWasLeftDoesNotEndTheSession(t *testing.T) {
	o, left := newOverrun(t)
	current := o.api("r1-s1", auth.Anyone)
	o.carry(current, o.upToDate)
	o.renew(current)
	o.fallBehind(left)
	o.renewWhile(current, func() { time.Sleep(overrunTTL + time.Second) })
	require.Equal(t, "owner@r0-s1", o.owner(current))

	o.carry(left, o.upToDate)
	returned := o.sequence
	for confirmed := uint64(0); confirmed <= returned; time.Sleep(limits.RenewalPeriod) {
		confirmation := o.renew(left)
		require.False(t, confirmation.Ended, "the node has not taken the session back")
		confirmed = confirmation.Sequence
	}
}

func TestASessionThatMissedNoticesLosesItsLeasesAndGoesOn(t *testing.T) {
	o, api := newOverrun(t)
	o.fallBehind(api)
	o.renewWhile(api, func() {
		// Not even its acquires keep the old attachment alive.
		for id := uint64(1); ; id++ {
			response, err := api.Acquire(o.ctx, &kestrelv1.AcquireRequest{Session: o.open.Session, Key: fmt.Sprint("east/new", id), RequestId: id})
			if !assert.NoError(t, err) || response.Cursor.Attachment > o.upToDate.Attachment {
				return
			}
			time.Sleep(limits.RenewalPeriod)
		}
	})
	require.Empty(t, o.owner(api))
	for o.renew(api).Sequence == 0 {
		time.Sleep(limits.RenewalPeriod)
	}
}
