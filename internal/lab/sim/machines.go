package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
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
		s.resumed[cell] = m.lineage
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

// bootStray has the site heard from a machine that it once ran on, in place of its own. That has rebooted, and has the last backup for a disk.
func (s *site) bootStray() {
	s.leaveMachine(true)
	s.damageDisk(rolledBack)
	s.start()
}

// stray boots a machine that was replaced, with any date, and switches it off again.
func (w *world) stray(s *site) {
	if !w.mayHarm(s) {
		return
	}
	date := s.date
	s.misdate()
	s.bootStray()
	w.inThisEra(w.spell(), func() {
		if s.left != nil && w.mayHarm(s) {
			s.date = date
			s.returnToMachine()
			s.start()
		}
	})
}

// Dates that a machine may have: none, 1970, a day behind, about right, a century ahead, and nearly the last there is.
const (
	today    int64 = 1_800_000_000_000
	day      int64 = 86_400_000
	lastDate int64 = math.MaxInt64 - day
)

func (s *site) misdate() {
	s.date = pick(s.w, 0, 1, today-day, today, today+36_500*day, lastDate)
	s.w.tell("the date of %s is set to %d", s, s.date)
}

func (s *site) wallTime() int64 {
	if s.date == 0 {
		return 0
	}
	return s.date + s.w.now.Milliseconds()
}

func laterRun(a, b *wire.Run) bool {
	return cmp.Or(cmp.Compare(a.GetBorn(), b.GetBorn()), cmp.Compare(a.GetLineage(), b.GetLineage())) > 0
}

func (l *ledger) noteOffers(runs []*wire.Run) {
	if l.offered == nil {
		l.offered = map[uint64]*wire.Run{}
	}
	for _, run := range runs {
		if laterRun(run, l.offered[run.Site]) {
			l.offered[run.Site] = run
		}
	}
}

func (l *ledger) noteOffersIn(entry *raftpb.Entry) {
	if entry.GetType() != raftpb.EntryConfChangeV2 {
		return
	}
	if change := decodeChange(entry); change.GetTransition() == raftpb.ConfChangeTransitionJointExplicit {
		l.noteOffers(decode[wire.Membership](change.Context).Runs)
	}
}

// outranked reports whether a later run of the site has been offered a seat.
func (l *ledger) outranked(s *site, run *wire.Identity) bool {
	return laterRun(l.offered[xxhash.Sum64String(s.name)], &wire.Run{Born: run.Born, Lineage: run.Lineage})
}

// superseded reports whether the site has gone back to a machine whose seat was offered to another meanwhile.
func (s *site) superseded(cell int) bool {
	run := s.images[cell].identity
	return run.Lineage == s.resumed[cell] && s.w.ledgers[cell].outranked(s, run)
}

// watchRuns notes the runs that a change of voters names, and fails if a voter gives up its identity without cause.
func (d *disk) watchRuns(write replica.LogWrite) {
	m, l, before := d.member, d.member.ledger(), d.run
	for _, entry := range write.Entries {
		l.noteOffersIn(entry)
	}
	d.run = write.Identity
	if before == nil || before.Lineage == d.run.Lineage || !slices.Contains(l.membership.Voters, before.Replica) {
		return
	}
	if !l.outranked(m.site, before) && !m.core.Status().WentBack {
		l.w.fail(keepsVote, "%v has begun another run", m)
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
