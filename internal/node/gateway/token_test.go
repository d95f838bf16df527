package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/shared/limits"
)

// job opens sessions under one token, and numbers the requests of each from 1.
type job struct {
	*cluster
	api   kestrelv1.OwnershipClient
	token string
}

func (j job) open() job {
	_, err := j.api.OpenSession(j.ctx, &kestrelv1.OpenSessionRequest{Session: j.token, Name: "job", TtlMs: uint32(limits.MaximumTTL.Milliseconds())})
	require.NoError(j.t, err)
	return j
}

func (j job) close() {
	_, err := j.api.CloseSession(j.ctx, &kestrelv1.CloseSessionRequest{Session: j.token})
	require.NoError(j.t, err)
}

func (j job) acquire(queue bool) (*kestrelv1.AcquireResponse, error) {
	return j.api.Acquire(j.ctx, &kestrelv1.AcquireRequest{Session: j.token, Key: "east/a", RequestId: 1, Queue: queue})
}

func (j job) cancel() {
	_, err := j.api.Cancel(j.ctx, &kestrelv1.CancelRequest{Session: j.token, Key: "east/a", RequestId: 1})
	require.NoError(j.t, err)
}

func (c *cluster) newJob(site, token string) job { return job{c, c.api(site, auth.Anyone), token} }

func TestAnAcquireThatRepeatsAClosedSessionsTokenAndIDGetsItsOwnAnswer(t *testing.T) {
	c := newCluster(t)
	owner := c.newJob("r0-s0", "the secret of the owner").open()
	_, err := owner.acquire(false)
	require.NoError(t, err)
	j := c.newJob("r0-s0", "the secret of this job").open()
	_, err = j.acquire(false)
	requireFailure(t, kestrelv1.Failure_HELD, err)
	j.close()
	_, err = j.open().acquire(true)
	require.NoError(t, err)
	j.cancel()
	j.close()
	owner.close()

	var fence uint64
	for _, site := range []string{"r0-s0", "r0-s0", "r1-s1"} {
		j = c.newJob(site, j.token).open()
		answer, err := j.acquire(false)
		require.NoError(t, err)
		require.Greater(t, answer.Grant.GetFence(), fence)
		require.EqualValues(t, 1, answer.Grant.RequestId)
		fence = answer.Grant.Fence
		j.close()
	}
}

func TestACancelStopsItsAcquireThoughAClosedSessionHadItsID(t *testing.T) {
	c := newCluster(t)
	j := c.newJob("r0-s0", "the secret of this job").open()
	_, err := j.acquire(false)
	require.NoError(t, err)
	j.close()

	j.open().cancel()
	_, err = j.acquire(false)
	requireFailure(t, kestrelv1.Failure_REFUSED, err)
}

func TestACancelReachesItsAcquireThroughAnotherNode(t *testing.T) {
	c := newCluster(t)
	j := c.newJob("r0-s0", "the secret of this job").open()
	_, err := j.acquire(false)
	require.NoError(t, err)
	c.newJob("r1-s1", j.token).open().cancel()
	record, err := j.api.Get(c.ctx, &kestrelv1.GetRequest{Key: "east/a"})
	require.NoError(t, err)
	require.Empty(t, record.Record.Owner)
}

// renew returns the sequence that the node has confirmed.
func (j job) renew(sequence uint64) (confirmed uint64) {
	answer, err := j.api.Renew(j.ctx, &kestrelv1.RenewRequest{Session: j.token, Sequence: sequence})
	require.NoError(j.t, err)
	for _, confirmation := range answer.Confirmations {
		confirmed = max(confirmed, confirmation.Sequence)
	}
	require.LessOrEqual(j.t, confirmed, sequence, "a renewal is confirmed that was never sent")
	return confirmed
}

func (j job) holdFrom(sequence uint64) *kestrelv1.AcquireResponse {
	answer, err := j.acquire(false)
	require.NoError(j.t, err)
	for beat := time.Tick(limits.RenewalPeriod); j.renew(sequence) == 0; <-beat {
		sequence++
	}
	return answer
}

func TestATokenThatWasClosedElsewhereRenewsFromOne(t *testing.T) {
	c := newCluster(t)
	j := c.newJob("r0-s1", "the secret of this job").open()
	j.renew(1)
	held := j.holdFrom(5000)
	away := c.newJob("r1-s1", j.token)
	_, err := away.api.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Session: j.token, Name: "job", Cursors: []*kestrelv1.Cursor{held.Cursor}})
	require.NoError(t, err)
	away.close()
	j.open().holdFrom(1)
}

func TestALateCloseEndsNoLaterSessionOfItsToken(t *testing.T) {
	c := newCluster(t)
	first := c.newJob("r0-s1", "the secret of this job").open()
	_, err := first.api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: first.token, Key: "east/b", RequestId: 2})
	require.NoError(t, err)
	second := c.newJob("r1-s1", first.token).open()
	held := second.holdFrom(1)
	_, err = first.api.CloseSession(c.ctx, &kestrelv1.CloseSessionRequest{Session: first.token, Crashed: true})
	requireFailure(t, kestrelv1.Failure_UNKNOWN, err)
	_, err = second.api.Put(c.ctx, &kestrelv1.PutRequest{Key: "east/a", Fence: held.Grant.Fence})
	require.NoError(t, err)
	second.close()
}

func TestSponsorsTellOfASessionWhoseCloseMayBeRefused(t *testing.T) {
	c := newCluster(t)
	c.newJob("r0-s1", "the secret of this job").open().close()
	require.EqualValues(t, 1, c.nodes["r0-s1"].abandoned.Load())
}
