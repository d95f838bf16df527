package sim

import (
	"slices"
	"time"
)

// unleash strikes faults until the era ends. Each run draws its own mix and pace.
func (w *world) unleash() {
	some := func(weight int) int { return pick(w, 0, weight, weight, 4*weight) }
	faults := []weighted{
		{1, func() { w.network.breakStreams(w.victim()) }},
		{some(3), func() { w.outage((*site).crash, w.victim()) }},
		{some(3), func() { w.outage((*site).reboot, w.victim()) }},
		{some(1), func() { w.outage((*site).reboot, w.region(w.victim().region)...) }},
		{some(1), func() { w.outage((*site).reboot, w.sites...) }},
		{some(2), func() { w.harm(w.victim(), wiped) }},
		{some(2), func() { w.harm(w.victim(), rolledBack) }},
		{some(1), func() { w.stopGracefully(w.victim()) }},
		{some(3), func() { w.pauseSite(w.victim(), w.spell()) }},
		{some(2), func() { w.stall(w.victim(), w.spell()) }},
		{some(6), w.partition},
		{some(1), func() {
			w.tell("a storm begins")
			w.network.storms++
			w.repairLater(w.spell(), func() { w.network.storms-- })
		}},
		{some(3), w.troubleController},
		{some(1), w.stepClock},
	}
	era, gap := w.era, pick(w, 700*time.Millisecond, 2*time.Second, 5*time.Second)
	var next func()
	next = func() {
		if w.era == era {
			w.counts.Faults++
			pick(w, w.sites...).takeBackup()
			w.doOneOf(faults)
			w.after(w.between(0, 2*gap), next)
		}
	}
	w.after(pick(w, w.between(0, time.Second), 3*time.Second, 3*time.Second), next)
}

// victim is a leader as often as not.
func (w *world) victim() *site {
	if leader := pick(w, w.ledgers[:]...).leader(); leader != nil && w.chance(0.4) {
		return leader
	}
	return pick(w, w.sites...)
}

// spell is how long a fault lasts: a blip, about a timeout, or much longer.
func (w *world) spell() time.Duration {
	return w.between(0, pick(w, 500*time.Millisecond, 2500*time.Millisecond, 2500*time.Millisecond, 10*time.Second))
}

func (w *world) repairLater(delay time.Duration, repair func()) {
	era := w.era
	w.after(delay, func() {
		if w.era == era {
			repair()
		}
	})
}

func (w *world) outage(stop func(*site), sites ...*site) {
	for _, s := range sites {
		stop(s)
		w.repairLater(w.spell(), s.start)
	}
}

func (w *world) stopGracefully(s *site) {
	w.tell("%s resigns", s)
	for _, m := range s.members {
		if m != nil {
			m.do(m.core.Resign)
		}
	}
	life := s.life
	// The restart belongs to no era, or the site would stay resigned for ever.
	w.after(w.between(0, 2*time.Second), func() {
		if s.life == life && s.up {
			s.crash()
			s.start()
		}
	})
}

func (w *world) pauseSite(s *site, period time.Duration) {
	w.tell("%s pauses for %v", s, period)
	s.pause(period)
}

func (w *world) stall(s *site, period time.Duration) {
	w.tell("the disk of %s stalls for %v", s, period)
	s.stalledUntil = max(s.stalledUntil, w.now+period)
}

func (w *world) partition() {
	victim, mixed := w.victim(), shuffled(w, w.sites)
	side := pick(w, []*site{victim}, w.region(victim.region), mixed[:len(mixed)/2])
	others := shuffled(w, w.except(side...))
	if w.chance(0.35) {
		others = others[:1+w.random.IntN(len(others))]
	}
	if w.chance(0.5) {
		side, others = others, side
	}
	period, oneWay := w.spell(), w.chance(0.35)
	w.tell("%v is cut from %v for %v (one way: %v)", side, others, period, oneWay)
	if oneWay {
		w.repairLater(period, w.network.cut(side, others))
	} else {
		w.repairLater(period, w.network.split(side, others))
	}
}

func (w *world) troubleController() {
	if len(w.controllers) == 0 {
		return
	}
	c := pick(w, w.controllers...)
	w.doOneOf([]weighted{{2, c.die}, {1, func() { c.run(c.close) }}, {3, func() {
		period := w.spell()
		w.tell("%v pauses for %v", c, period)
		c.pause(period)
	}}})
}

// stepClock makes a monotonic clock leap, which only a wild one does.
func (w *world) stepClock() {
	if s := w.victim(); !w.saneClocks() {
		w.tell("the clock of %s leaps", s)
		s.offset += w.spell()
	}
}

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

func (s *site) takeBackup() {
	s.backedUpTombstones = s.tombstones
	for cell, current := range s.images {
		if s.backup[cell] = nil; current != nil {
			s.backup[cell] = current.clone()
		}
	}
}

// damaged reports whether the cell has yet to make up for a damaged disk: by seating the site
// again, or by dismissing it. A site that has never been a member has nothing to lose.
func (s *site) damaged(cell int) bool {
	l, m, d := s.w.ledgers[cell], s.members[cell], &s.damage[cell]
	if m != nil && m.core.Seated() && m.core.Applied() > d.index || s.tombstones[cell].GetIndex() > d.index ||
		l.everMembers&(1<<s.number) == 0 {
		d.kind = intact
	}
	return d.kind != intact
}

// mayHarm keeps to the fault budget: a minority of damaged disks. At most one of them is rolled
// back, because the network can make one more voter absent at any time, and an old disk, unlike an
// empty one, does not give itself away.
func (w *world) mayHarm(victim *site, kind damageKind) bool {
	for cell, l := range w.ledgers {
		others := slices.DeleteFunc(w.except(victim), func(s *site) bool { return !s.damaged(cell) })
		founding := slices.ContainsFunc(w.sites, func(s *site) bool { return s.founds[cell] != nil })
		if founding || l.last() < 2 || len(others) >= (w.fewestVoters()-1)/2 ||
			kind == rolledBack && slices.ContainsFunc(others, func(s *site) bool { return s.damage[cell].kind == rolledBack }) {
			return false
		}
	}
	return true
}

func (w *world) harm(s *site, kind damageKind) {
	if w.mayHarm(s, kind) {
		w.outage(pick(w, (*site).crash, (*site).reboot), s)
		s.damageDisk(kind)
	}
}

// damageDisk empties the disk of a site that is down, or restores its last backup.
func (s *site) damageDisk(kind damageKind) {
	s.w.tell("the disk of %s is damaged (rolled back: %v)", s, kind == rolledBack)
	s.w.counts.DamagedDisks++
	for cell, l := range s.w.ledgers {
		reached := l.last()
		for at := range l.holders {
			reached = max(reached, at.index)
		}
		s.images[cell], s.tombstones[cell], s.damage[cell] = nil, nil, damage{kind, reached}
		if kind == rolledBack {
			if s.tombstones[cell] = s.backedUpTombstones[cell]; s.backup[cell] != nil {
				s.images[cell] = s.backup[cell].clone()
			}
		}
	}
}
