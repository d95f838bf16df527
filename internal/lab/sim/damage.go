package sim

import (
	"slices"
	"time"

	"example.com/kestrel/internal/wire"
)

// damage is a disk that lacks writes which it once reported as synced.
type damage struct {
	kind damageKind
	// index is how far the cell's log may have reached when it happened.
	index uint64
}

type damageKind uint8

const (
	intact damageKind = iota
	wiped
	rolledBack
)

// siteDisk is all that a site has on its disk.
type siteDisk struct {
	images     [cellCount]*image
	tombstones [cellCount]*wire.Tombstone
	// mapped is the committed entry that the site's maps name.
	mapped [cellCount]position
}

func (d siteDisk) copyDisk() siteDisk {
	for cell, current := range d.images {
		if current != nil {
			d.images[cell] = current.clone()
		}
	}
	return d
}

func (s *site) takeBackup() { s.backup = s.copyDisk() }

// fetchMaps gives the site what a parent would note once the members have changed.
func (s *site) fetchMaps(l *ledger) {
	if index := l.membership.Index; index > 1 && index <= l.last() {
		s.mapped[l.cell] = position{l.pages[index].entry.GetTerm(), index}
	}
}

// damaged reports whether the cell has yet to make up for a damaged disk: by seating the site
// again, or by dismissing it. A site that has never been a member has nothing to lose, and one that has left nothing but its maps.
func (s *site) damaged(cell int) bool {
	l, m, d := s.w.ledgers[cell], s.members[cell], &s.damage[cell]
	named := func(member *wire.Member) bool { return member.Site == s.name }
	left := s.mapped[cell].index == l.membership.Index && !slices.ContainsFunc(l.membership.Members, named)
	if left && s.images[cell] == nil || m != nil && m.core.Seated() && m.reached() > d.index || s.tombstones[cell].GetIndex() > d.index ||
		l.everMembers&(1<<s.number) == 0 {
		d.kind = intact
	}
	return d.kind != intact
}

// mayHarm keeps to the fault budget: a minority of damaged disks, whichever voters are absent besides.
func (w *world) mayHarm(victim *site) bool {
	for cell, l := range w.ledgers {
		others := slices.DeleteFunc(w.except(victim), func(s *site) bool { return !s.damaged(cell) })
		founding := slices.ContainsFunc(w.sites, func(s *site) bool { return s.founds[cell] != nil })
		if founding || l.last() < 2 || len(others) >= (w.fewestVoters()-1)/2 {
			return false
		}
	}
	return true
}

func (w *world) harm(s *site, kind damageKind) {
	if w.mayHarm(s) {
		w.outage(pick(w, (*site).crash, (*site).reboot), s)
		s.damageDisk(kind)
	}
}

// damageDisk empties the disk of a site that is down, or restores its last backup.
func (s *site) damageDisk(kind damageKind) {
	s.w.tell("the disk of %s is damaged (rolled back: %v)", s, kind == rolledBack)
	if kind == rolledBack {
		s.replaceDisk(s.backup, kind)
	} else {
		s.replaceDisk(siteDisk{}, kind)
	}
}

func (s *site) replaceDisk(with siteDisk, kind damageKind) {
	s.w.counts.DamagedDisks++
	s.siteDisk = with.copyDisk()
	for cell, l := range s.w.ledgers {
		reached := l.last()
		for at := range l.holders {
			reached = max(reached, at.index)
		}
		s.damage[cell] = damage{kind, reached}
	}
}

// ambush lets a bare majority commit, perhaps a change of voters, and then leaves some of them, without those
// entries, to the voters that never had them. Faults drawn one by one seldom line up like that.
func (w *world) ambush() {
	l := pick(w, w.ledgers[:]...)
	voters := shuffled(w, l.voters())
	if len(voters) == 0 {
		return
	}
	minority := (len(voters) - 1) / 2
	behind, informed := voters[:minority], voters[minority:]
	forgetful := informed[:1+w.random.IntN(max(minority, 1))]
	informed = informed[len(forgetful):]
	w.tell("%v is left behind, and %v is backed up", behind, forgetful)
	for _, s := range forgetful {
		s.takeBackup()
	}
	if w.chance(0.3) {
		var desired []string
		for _, s := range slices.Concat(informed, forgetful, w.except(voters...), behind)[:max(w.fewestVoters(), len(l.membership.GetDesired().GetSites()))] {
			desired = append(desired, s.name)
		}
		pick(w, w.operators...).desire(l.cell, desired)
	}
	repair := w.network.split(behind, w.except(behind...))
	w.inThisEra(w.between(time.Second, 5*time.Second), func() {
		repair()
		for _, s := range forgetful {
			w.harm(s, pick(w, rolledBack, rolledBack, wiped))
			s.start()
		}
		informed = informed[w.random.IntN(max(len(informed), 1)):]
		w.tell("%v is cut off", informed)
		w.inThisEra(w.between(2*time.Second, 6*time.Second), w.network.split(informed, w.except(informed...)))
	})
}
