package load

import (
	"math/rand/v2"
	"slices"
)

// scatter says who holds each record at the start, the same in every process. A scattered record is
// with a colleague of the controller that made it, as it would be after a long time of handoffs.
type scatter struct {
	*keyspace
	share float64
	// reach lists, for each region, the sites of that region and of its neighbours.
	reach map[string][]int32
}

func newScatter(keys *keyspace, share float64, neighbours map[string][]string) scatter {
	s := scatter{keys, share, map[string][]int32{}}
	for _, site := range keys.fleet {
		if s.reach[site.Region] != nil {
			continue
		}
		for number, other := range keys.fleet {
			if other.Region == site.Region || slices.Contains(neighbours[site.Region], other.Region) {
				s.reach[site.Region] = append(s.reach[site.Region], int32(number))
			}
		}
	}
	return s
}

// deal gives each of some controllers its first records, in rising order.
func (s scatter) deal(controllers map[int32]*controller) {
	for maker := range s.count() {
		if s.share == 0 && controllers[maker] == nil {
			continue
		}
		random := rand.New(rand.NewPCG(uint64(maker), uint64(s.records)))
		sites := s.reach[s.site(maker).Region]
		for record := s.firsts[maker]; record < s.firsts[maker+1]; record++ {
			holder := maker
			if random.Float64() < s.share {
				holder = s.colleague(maker, sites[random.IntN(len(sites))])
			}
			if c := controllers[holder]; c != nil {
				c.own = append(c.own, record)
			}
		}
	}
}
