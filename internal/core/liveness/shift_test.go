package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/shared/limits"
)

func TestNewVotersOutwaitOnlyTheRestOfALapse(t *testing.T) {
	const change, whole = 9, limits.MaximumTTL
	for name, test := range map[string]struct {
		newcomer            bool
		notedFor            uint64
		waited, since, left time.Duration
	}{
		"as silent here":           {false, change, 6 * time.Second, 0, 4 * time.Second},
		"heard by others later":    {false, change, 6 * time.Second, 2 * time.Second, 6 * time.Second},
		"heard here later":         {false, change, 6 * time.Second, -2 * time.Second, 4 * time.Second},
		"noted for another change": {false, change - 1, 6 * time.Second, 0, whole},
		"a newcomer":               {true, change, 12 * time.Second, 6 * time.Second, 4 * time.Second},
		"one that has just begun":  {true, change, time.Second, -5 * time.Second, 9 * time.Second},
	} {
		v := startVoter(0)
		v.session.TTL, v.session.Attachment = whole, 6
		if v.sync(); !test.newcomer {
			v.acknowledges(1)
		}
		v.pass(test.waited, !test.newcomer)
		v.session.Lapse = lease.Lapse{VotersIndex: test.notedFor, Since: test.since}
		v.sync()
		v.Outwait(change)
		require.Equal(t, test.left, v.untilReport(), name)
	}
}
