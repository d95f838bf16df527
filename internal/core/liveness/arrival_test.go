package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/lease"
)

func TestAnOwnerThatArrivesSilentGetsOnlyTheRestOfItsTTL(t *testing.T) {
	const ttl = 10 * time.Second
	for spent, left := range map[time.Duration]time.Duration{0: ttl, 4 * time.Second: 6 * time.Second, ttl: grace} {
		v := NewVoter(0, time.Second, 0)
		session := lease.Session{ID: 1, TTL: ttl, Attachment: 5, Round: 5, AdoptedAt: 5, ArrivedAt: 5, Held: 1, Spent: spent}
		for range 2 {
			v.Copy(func(visit func(lease.Session) bool) { visit(session) })
			require.Equal(t, left, v.timers[1].deadline)
			require.Equal(t, left, v.timers[1].believesUntil)
		}
		session.AdoptedAt, session.Spent = 6, 0
		v.Copy(func(visit func(lease.Session) bool) { visit(session) })
		require.Equal(t, ttl, v.timers[1].deadline, "another home has arrived")
	}
}
