package search

import (
	"context"
	"time"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/sleep"
)

// ConfirmSites has the first site of each region read the region's map from its quorum every second, until ctx ends.
// While none has been read for 5 s, answers for the region are flagged. Other sites read nothing.
func (s *Service) ConfirmSites(ctx context.Context, read func(ctx context.Context, region string) error) {
	confirmed, doubted := time.Now(), false
	for sleep.For(ctx, sleep.ToBeat(gossip.Interval)) {
		asked, deadline := time.Now(), confirmed.Add(handover.Window)
		if doubted {
			deadline = asked.Add(handover.Window)
		}
		reading, cancel := context.WithDeadline(ctx, deadline)
		layout := s.layout.Load()
		failed := layout.FirstSite() == layout.Self && read(reading, layout.Region) != nil
		cancel()
		if !failed {
			confirmed = asked
		}
		if doubts := failed && time.Since(confirmed) >= handover.Window; doubts != doubted {
			doubted = doubts
			s.post(func(clock.Time) { s.node.DoubtSites(doubts) })
		}
	}
}
