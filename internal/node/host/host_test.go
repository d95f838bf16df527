package host

import (
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/wire"
)

func newEmptyHost(t *testing.T) *Host {
	hub, fleet := transporttest.NewHub(), topologytest.Reference(3, 2)
	t.Cleanup(hub.Close)
	h, err := New(Config{
		Site: "r0-s0", DataDir: t.TempDir(), MarkDir: t.TempDir(), Network: hub.Join("r0-s0"), Roster: route.NewTable(),
		Topology: func() *topology.Topology { return fleet }, Retired: func(group.ID) bool { return false },
		Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	require.NoError(t, err)
	return h
}

func TestADismissedReplicaRestsBeforeAStaleHeartbeatStartsItAgain(t *testing.T) {
	h := newEmptyHost(t)
	defer h.Close()
	cell := uint64(group.Cell(1, 1))
	await := func(replicas int, envelope *wire.Envelope) {
		require.Eventually(t, func() bool {
			h.receive("r1-s0", wire.Encode(envelope))
			return len(h.Replicas()) == replicas
		}, 30*time.Second, 10*time.Millisecond)
	}
	stale := &wire.Envelope{Group: cell, Heartbeat: &wire.Heartbeat{Replica: 1, MembersIndex: 1, NamesYou: true}}
	await(1, stale)
	before := time.Now()
	await(0, &wire.Envelope{Group: cell, DismissedAt: 2})
	await(1, stale)
	require.GreaterOrEqual(t, time.Since(before), dismissedFor)
}

func TestASiteThatIsNamedAgainDoesNotRestAfterItsDismissal(t *testing.T) {
	h := newEmptyHost(t)
	defer h.Close()
	id := group.Cell(1, 1)
	require.NotNil(t, h.start(id, 1))
	require.Eventually(t, func() bool {
		h.receive("r1-s0", wire.Encode(&wire.Envelope{Group: uint64(id), DismissedAt: 2, Tombstone: &wire.Tombstone{Term: 1, Index: 5}}))
		return len(h.all()) == 0
	}, 30*time.Second, 10*time.Millisecond)
	h.dismissed[id] = dismissal{time.Now().Add(time.Hour), h.dismissed[id].index}
	for _, namedAt := range []uint64{5, 6} {
		h.receive("r1-s0", wire.Encode(&wire.Envelope{Group: uint64(id), Heartbeat: &wire.Heartbeat{Replica: 1, MembersIndex: namedAt, NamesYou: true}}))
		require.Equal(t, namedAt > 5, len(h.all()) == 1)
	}
}
