package kestreltest_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/kestreltest"
)

const key = "r0-s0/door"

// scene is an owner with a lease, and an heir at another site.
type scene struct {
	*kestreltest.Cluster
	owner   *kestreltest.Machine
	session *client.Session
	lease   *client.Lease
}

func newScene(t *testing.T) (s scene) {
	t.Parallel()
	s.Cluster = kestreltest.Start(t)
	heir, err := s.Machine("r1-s0", "r0-s0/").Open(t.Context(), client.Controller{Name: "heir", Pool: "doors", Capacity: 1, TTL: 10 * time.Second})
	require.NoError(t, err)
	s.owner = s.Machine("r0-s0")
	s.session, err = s.owner.Open(t.Context(), client.Controller{Name: "owner", Pool: "doors", TTL: 3 * time.Second})
	require.NoError(t, err)
	s.lease, err = s.session.Create(t.Context(), key, []byte("open"))
	require.NoError(t, err)
	require.NoError(t, heir.WaitStandby(t.Context()))
	return s
}

func TestADoubtedLeaseStaysAndResumes(t *testing.T) {
	s := newScene(t)
	resume := s.owner.Doubt(s.lease)
	require.Never(t, func() bool {
		record, _ := s.Operator.Get(t.Context(), key)
		return record.Fence > s.lease.Fence() || s.lease.Err() == nil
	}, 3*time.Second, 100*time.Millisecond)
	resume()
	_, err := s.lease.Put(t.Context(), []byte("shut"))
	require.NoError(t, err)
}

func TestAnIdleMachineHasItsWholeTimeToResume(t *testing.T) {
	s := newScene(t)
	lost := func() bool { return errors.Is(s.lease.Err(), client.ErrLost) }
	// The client counts a connection's silence in real time.
	require.Never(t, lost, 8500*time.Millisecond, 100*time.Millisecond)
	resume := s.owner.Doubt(s.lease)
	require.Never(t, lost, 9*time.Second, 100*time.Millisecond)
	resume()
	require.NoError(t, s.lease.Err())
}

func TestALostLeaseIsFencedAndItsSessionGoesOn(t *testing.T) {
	s := newScene(t)
	s.owner.Lose(s.lease)
	_, err := s.lease.Put(t.Context(), []byte("stale"))
	require.ErrorIs(t, err, client.ErrFenced)
	require.Equal(t, "open", string(s.AwaitOwner(key, "heir@r1-s0").Value))
	_, err = s.session.TryAcquire(t.Context(), "r0-s0/window")
	require.NoError(t, err)
}

func TestACrashedMachinesRecordIsInherited(t *testing.T) {
	s := newScene(t)
	s.owner.Crash()
	require.Greater(t, s.AwaitOwner(key, "heir@r1-s0").Fence, s.lease.Fence())
}

func TestEverySiteServesASpaceWithinItsCertificate(t *testing.T) {
	t.Parallel()
	const things = client.Space("things")
	cluster := kestreltest.Start(t, things)
	for _, site := range cluster.Sites {
		session, err := cluster.Machine(site, things.Prefix()).Open(t.Context(), client.Controller{Name: "user"})
		require.NoError(t, err)
		_, err = session.Create(t.Context(), things.Key(site), nil)
		require.NoError(t, err)
		_, err = session.Create(t.Context(), key, nil)
		require.ErrorIs(t, err, client.ErrDenied)
	}
}

func BenchmarkStart(b *testing.B) {
	for name, spaces := range map[string][]client.Space{"plain": nil, "with a space": {"things"}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				kestreltest.Start(b, spaces...)
			}
		})
	}
}
