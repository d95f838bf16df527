package lease

import "example.com/kestrel/internal/wire"

// PlanRecalls chooses the next leases that should move by plan: those of draining sessions that
// someone else can take, and those that can return to the controller that lost them. It changes
// nothing; the leader proposes its result. A session never has more than limit recalls open, and
// only the sessions that ready accepts are counted on to take records.
func (s *State) PlanRecalls(limit int, ready func(SessionID) bool) []*wire.Recall {
	var recalls []*wire.Recall
	var room map[string]int
	for _, c := range s.attached {
		if c.Draining {
			if room == nil {
				room = s.spareRoom(ready)
			}
			recalls = append(recalls, planDrain(c, limit-c.recalled, room)...)
		} else if displaced := s.displaced[c.name]; displaced != nil && c.Controller.Failback && ready(c.id) {
			open := 0
			displaced.Ascend(func(r *record) bool {
				if r.held() && len(r.queue) == 0 && c.mayHold(r.key) {
					if open++; !r.recalled {
						recalls = append(recalls, &wire.Recall{Key: r.key, Fence: uint64(r.fence), Successor: uint64(c.id)})
					}
				}
				return open < limit
			})
		}
	}
	return recalls
}

// spareRoom is the room in each pool that orphans and open recalls will not fill.
func (s *State) spareRoom(ready func(SessionID) bool) map[string]int {
	room := map[string]int{}
	for name, p := range s.pools {
		room[name] = -p.orphans.Len()
	}
	for _, c := range s.attached {
		if room[c.Controller.Pool] -= c.recalled; ready(c.id) {
			room[c.Controller.Pool] += c.room()
		}
	}
	return room
}

func planDrain(c *session, limit int, room map[string]int) []*wire.Recall {
	var recalls []*wire.Recall
	c.records.Ascend(func(r *record) bool {
		if len(recalls) >= limit {
			return false
		}
		if !r.recalled && (len(r.queue) > 0 || r.pool != "" && room[r.pool] > 0) {
			if len(r.queue) == 0 {
				room[r.pool]--
			}
			recalls = append(recalls, &wire.Recall{Key: r.key, Fence: uint64(r.fence)})
		}
		return true
	})
	return recalls
}
