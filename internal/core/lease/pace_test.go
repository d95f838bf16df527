package lease

import "example.com/kestrel/internal/wire"

// fixedPace gives every session the same limit.
type fixedPace int

func (p fixedPace) Limit(SessionID) int       { return int(p) }
func (fixedPace) Planned(SessionID, int, int) {}

func (c *testCell) PlanRecalls(limit int, ready, steady func(SessionID) bool) []*wire.Recall {
	return c.State.PlanRecalls(fixedPace(limit), ready, steady)
}
