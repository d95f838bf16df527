package permit

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/lease"
)

// The grant takes 160 ms. The owner then writes 1 MB, which holds up every later touch for 5 s.
func TestAnOwnerOutlivesALargeFirstWrite(t *testing.T) {
	for sinceRenewal := time.Duration(0); sinceRenewal < period; sinceRenewal += 20 * time.Millisecond {
		s := newStage(t)
		s.start(1700 * time.Millisecond)
		s.holder.Unfollow(theSession, theCell)
		s.sparesAll = true
		s.run(time.Second + sinceRenewal)
		w := &weather{stage: s, oneWay: 50 * time.Millisecond}
		s.weather = w
		s.register = NewRegister(s.now)
		s.register.Copy(slices.Values([]lease.Session{s.session}))
		s.sparesAll = false
		s.holder.Follow(theSession, theCell, true)
		s.run(160 * time.Millisecond)
		s.holder.Attached(theSession, theCell, s.session.Attachment)
		s.run(10 * time.Millisecond)
		w.connections[0].there = s.now + 5*time.Second
		s.run(10 * time.Second)
		require.False(t, s.ended, "%v after a renewal\n%s", sinceRenewal, &s.story)
	}
}
