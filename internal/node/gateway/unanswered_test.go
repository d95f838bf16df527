package gateway_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/shared/limits"
)

// A known issue. Another node may go on confirming the lease under a permit that it already has.
func TestAnUnansweredAcquireStillKeepsItsRecordForAWholePermit(t *testing.T) {
	c := newCluster(t)
	api, open := c.api("r0-s1", auth.Anyone), &kestrelv1.OpenSessionRequest{Session: "the secret of this job", Name: "job"}
	_, err := api.OpenSession(c.ctx, open)
	require.NoError(t, err)
	acquired, err := api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: open.Session, Key: "east/a"})
	require.NoError(t, err)
	open.Cursors = []*kestrelv1.Cursor{acquired.Cursor}
	api = c.api("r1-s1", auth.Anyone)
	reopened := time.Now()
	_, err = api.OpenSession(c.ctx, open)
	require.NoError(t, err)
	for sequence, owner := uint64(1), "job"; owner != ""; sequence++ {
		_, err = api.Renew(c.ctx, &kestrelv1.RenewRequest{Session: open.Session, Sequence: sequence})
		require.NoError(t, err)
		time.Sleep(limits.RenewalPeriod)
		read, err := api.Get(c.ctx, &kestrelv1.GetRequest{Key: "east/a"})
		if err != nil {
			requireFailure(t, kestrelv1.Failure_NOT_FOUND, err)
		}
		owner = read.GetRecord().GetOwner()
	}
	require.GreaterOrEqual(t, time.Since(reopened), permit.Longest)
}

// The first node has no sponsors and is then cut off, so nothing tells it that the grant has been withdrawn.
func TestAWithdrawnGrantsRecordIsNotFreeWhileItsFormerNodeConfirms(t *testing.T) {
	const ttl = 5 * time.Second
	c := newCluster(t)
	c.hub.Drop(func(m transporttest.Message) bool { return m.From == "r0-s1" && m.Kind == transport.KindRenewal })
	first, second := c.api("r0-s1", auth.Anyone), c.api("r1-s1", auth.Anyone)
	open := &kestrelv1.OpenSessionRequest{Session: "the secret of this job", Name: "job", Site: "r0-s1", TtlMs: uint32(ttl.Milliseconds())}
	_, err := first.OpenSession(c.ctx, open)
	require.NoError(t, err)
	_, err = first.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: open.Session, Key: "east/other", RequestId: 1})
	require.NoError(t, err)
	sent, confirmed := []time.Time{{}}, uint64(0)
	renew := func(nodes ...kestrelv1.OwnershipClient) {
		time.Sleep(limits.RenewalPeriod)
		sent = append(sent, time.Now())
		for _, node := range nodes {
			status, err := node.Renew(c.ctx, &kestrelv1.RenewRequest{Session: open.Session, Sequence: uint64(len(sent) - 1)})
			require.NoError(t, err)
			if node == first && len(status.Confirmations) > 0 {
				confirmed = max(confirmed, status.Confirmations[0].Sequence)
			}
		}
	}
	// The first permits without sponsors are only trials.
	for range 2 * permit.Cycle / limits.RenewalPeriod {
		renew(first)
	}
	acquired, err := first.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: open.Session, Key: "east/a"})
	require.NoError(t, err)
	c.hub.Drop(func(m transporttest.Message) bool { return m.From == "r0-s1" || m.To == "r0-s1" })
	open.Cursors = []*kestrelv1.Cursor{acquired.Cursor}
	_, err = second.OpenSession(c.ctx, open)
	require.NoError(t, err)
	for owner := "job"; owner != ""; {
		renew(first, second)
		read, err := second.Get(c.ctx, &kestrelv1.GetRequest{Key: "east/a"})
		if err != nil {
			requireFailure(t, kestrelv1.Failure_NOT_FOUND, err)
		}
		owner = read.GetRecord().GetOwner()
	}
	require.Negative(t, time.Until(sent[confirmed].Add(ttl)), "the caller believes in a record that is free")
}

// A known issue. The node sees the same as from a caller that has read its answer, and holds the record without writing.
func TestAnAnswerThatIsLostOnItsWayStillLeavesTheRecordHeld(t *testing.T) {
	c := newCluster(t)
	connection, err := grpc.NewClient(c.nodes["r0-s1"].addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	api, token := kestrelv1.NewOwnershipClient(connection), "the secret of this job"
	_, err = api.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Session: token, Name: "job", TtlMs: 10_000})
	require.NoError(t, err)
	ctx, giveUp := context.WithCancel(c.ctx)
	call, err := connection.NewStream(ctx, &grpc.StreamDesc{}, kestrelv1.Ownership_Acquire_FullMethodName)
	require.NoError(t, err)
	require.NoError(t, call.SendMsg(&kestrelv1.AcquireRequest{Session: token, Key: "east/a"}))
	_, err = call.Header()
	require.NoError(t, err)
	giveUp()
	for sequence, lost := uint64(1), time.Now(); time.Since(lost) < permit.Longest+time.Second; sequence++ {
		_, err = api.Renew(c.ctx, &kestrelv1.RenewRequest{Session: token, Sequence: sequence})
		require.NoError(t, err)
		time.Sleep(limits.RenewalPeriod)
	}
	read, err := api.Get(c.ctx, &kestrelv1.GetRequest{Key: "east/a"})
	require.NoError(t, err)
	require.Equal(t, "job@r0-s1", read.Record.Owner)
}
