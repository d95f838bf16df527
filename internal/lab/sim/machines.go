package sim

import (
	"slices"
	"time"
)

// machine is one that a site has left. It has not rebooted, so it has its marks as well as its disk.
type machine struct {
	disk  siteDisk
	marks [cellCount]mark
}

// leaveMachine moves a site to another machine, with its disk or with an empty one.
func (s *site) leaveMachine(withDisk bool) {
	s.crash()
	s.w.tell("%s moves to another machine (with its disk: %v)", s, withDisk)
	s.left, s.marks = &machine{s.copyDisk(), s.marks}, [cellCount]mark{}
	if !withDisk {
		s.damageDisk(wiped)
	}
}

// returnToMachine moves a site back. Its disk there is an old one, although its marks prove it.
func (s *site) returnToMachine() {
	s.crash()
	s.w.tell("%s goes back to the machine that it left", s)
	s.w.counts.Returns++
	s.replaceDisk(s.left.disk, rolledBack)
	s.left, s.marks = nil, s.left.marks
	for cell, m := range s.marks {
		s.voided[cell] = m.lineage
	}
}

// relocate moves a site to another machine, or back.
func (w *world) relocate(s *site) {
	switch {
	case !w.mayHarm(s):
	case s.left == nil:
		w.outage(func(s *site) { s.leaveMachine(w.chance(0.5)) }, s)
	default:
		w.outage((*site).returnToMachine, s)
	}
}

// homecoming moves a voter while others reboot, so that a recovery election may seat it. A bare majority with it then
// commits, and it goes back to its first machine, among the voters that were left behind.
func (w *world) homecoming() {
	voters := shuffled(w, pick(w, w.ledgers[:]...).voters())
	if len(voters) == 0 || !w.mayHarm(voters[0]) {
		return
	}
	minority := (len(voters) - 1) / 2
	mover, behind, informed := voters[0], voters[1:1+minority], voters[1+minority:]
	mover.leaveMachine(w.chance(0.5))
	mover.start()
	for _, s := range informed[:w.random.IntN(len(informed)+1)] {
		s.reboot()
		s.start()
	}
	w.inThisEra(w.between(2*time.Second, 5*time.Second), func() {
		w.tell("%v is left behind", behind)
		repair := w.network.split(behind, w.except(behind...))
		w.inThisEra(w.between(time.Second, 3*time.Second), func() {
			if repair(); mover.left != nil && w.mayHarm(mover) {
				mover.returnToMachine()
				mover.start()
			}
			side := append(slices.Clone(behind), mover)
			w.tell("%v is cut off", side)
			w.inThisEra(w.between(2*time.Second, 6*time.Second), w.network.split(side, w.except(side...)))
		})
	})
}
