package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/net/auth"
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
