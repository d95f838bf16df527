package sim

import (
	"testing"
	"time"
)

// The successor hears too few others to know that a majority could do without its disk.
func TestASuccessorWithAHungDiskLetsTheOthersElect(t *testing.T) {
	for seed := range uint64(10) {
		scriptIn(t, plainShape(), seed, func(s scene) {
			s.runFor(10 * time.Second)
			voters := s.at(s.cell.leader().members[0].core.Membership().Desired.Sites...)
			s.network.split(voters[1:2], voters[3:4])
			s.runFor(6 * time.Second)
			voters[1].stalledUntil = s.now + time.Hour
			s.network.split(voters[:1], s.except(voters[0]))
			s.await(5*time.Second, "a leader", s.leads(voters[2:]))
		})
	}
}
