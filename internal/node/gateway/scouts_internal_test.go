package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/strain"
)

func TestOnAFullMachineFewSessionsLookForAnotherNode(t *testing.T) {
	var c scouts
	now := time.Now()
	told := func(node strain.Reading) (count int) {
		for session := range uint64(100) {
			if c.admit(session, node, now) {
				count++
			}
		}
		return count
	}
	full := strain.Reading{Full: true}
	require.Equal(t, 100, told(strain.Reading{Starved: true}))
	require.Zero(t, told(strain.Reading{Starved: true, Full: true}))
	for range 10 {
		now = now.Add(time.Second)
		require.Equal(t, mostScouts, told(full))
	}
	c.escaped(now)
	require.Equal(t, 100, told(full))
	now = now.Add(scoutFor)
	require.Equal(t, mostScouts, told(full))
}
