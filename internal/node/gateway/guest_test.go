package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/net/auth"
)

func TestAGuestIsToldOfABarrierThatItHasNotReached(t *testing.T) {
	c := newCluster(t)
	own, neighbour := c.api("r0-s1", auth.Anyone), c.api("r0-s0", auth.Anyone)
	opened, err := own.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Name: "owner", TtlMs: 10_000})
	require.NoError(t, err)
	acquired, err := own.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: opened.Session, Key: "east/a"})
	require.NoError(t, err)
	_, err = own.Revoke(c.ctx, &kestrelv1.RevokeRequest{Key: "east/a", Force: true})
	require.NoError(t, err)
	_, err = neighbour.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{
		Session: opened.Session, Name: "owner", Site: opened.Site, TtlMs: 10_000, Guest: true, Cursors: []*kestrelv1.Cursor{acquired.Cursor},
	})
	require.NoError(t, err)
	sequence := uint64(0)
	require.Eventually(t, func() bool {
		sequence++
		renewed, err := neighbour.Renew(c.ctx, &kestrelv1.RenewRequest{Session: opened.Session, Sequence: sequence, NodeWorks: true})
		return err == nil && renewed.Confirmations[0].Barrier > acquired.Cursor.Position
	}, patience, 100*time.Millisecond)
}
