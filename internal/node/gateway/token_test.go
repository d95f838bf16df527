package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/shared/limits"
)

// This is a known issue: the cell finds the receipt of the first acquire, although the record has been free since.
func TestAnAcquireThatRepeatsAClosedSessionsTokenAndIDStillGetsItsAnswer(t *testing.T) {
	const owner, token, key = "the secret of the owner", "the secret of this job", "east/a"
	c := newCluster(t)
	api := c.api("r0-s0", auth.Anyone)
	open := func(token string) {
		_, err := api.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Session: token, Name: "job", TtlMs: uint32(limits.MaximumTTL.Milliseconds())})
		require.NoError(t, err)
	}
	acquire := func(token string, id uint64) error {
		_, err := api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: token, Key: key, RequestId: id})
		return err
	}
	open(owner)
	require.NoError(t, acquire(owner, 1))
	open(token)
	requireFailure(t, kestrelv1.Failure_HELD, acquire(token, 1))
	for _, token := range []string{token, owner} {
		_, err := api.CloseSession(c.ctx, &kestrelv1.CloseSessionRequest{Session: token})
		require.NoError(t, err)
	}

	open(token)
	requireFailure(t, kestrelv1.Failure_HELD, acquire(token, 1))
	require.NoError(t, acquire(token, 2))
}
