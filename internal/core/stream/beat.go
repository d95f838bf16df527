package stream

import (
	"time"

	"example.com/kestrel/internal/core/strain"
	"example.com/kestrel/internal/shared/beat"
	"example.com/kestrel/internal/wire"
)

// BeatPeriod is how often routine writes leave, on a way whose fuller end is so crowded. Zero means at once.
func BeatPeriod(crowding int) time.Duration {
	if crowding <= 0 {
		return 0
	}
	return beat.Widest >> max(strain.MostCrowding-crowding, 0)
}

// beatOf says when writes should leave this node to make the rounds of the leader that has just replied.
// If that was 30 ms before it wanted frames, and is 80 ms away there and back, the time was 50 ms ago.
func (c *Caller) beatOf(reply *wire.Reply, roundTrip time.Duration) beat.Writes {
	crowding := min(max(c.strain.CrowdingFor(reply.Dense), int(reply.Crowding)), int(reply.MostCrowding))
	return beat.Writes{At: c.now.Add(time.Duration(reply.BeatInUs)*time.Microsecond - roundTrip), Period: BeatPeriod(crowding)}
}
