package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
)

func TestManyNoticesAreReportedAsReadOnceAndLate(t *testing.T) {
	s, l, now := &session{}, &link{delivered: 7}, time.Now()
	l.unreported.add(&kestrelv1.EventsResponse{Events: slices.Repeat([]*kestrelv1.SessionEvent{{Kind: kestrelv1.SessionEvent_REVOKED}}, limits.SessionNotices)})
	for i, reports := range []int{0, 0, 1, 1, 1} {
		s.reportRead(l, now.Add(time.Duration(i)*readAfter/2))
		require.Len(t, s.after, reports)
	}
}
