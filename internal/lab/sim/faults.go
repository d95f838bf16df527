package sim

import "time"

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
			w.inThisEra(w.spell(), func() { w.network.storms-- })
		}},
		{some(3), w.troubleController},
		{some(1), w.stepClock},
		{some(2), w.ambush},
		{some(1), func() { w.relocate(w.victim()) }},
		{some(1), w.homecoming},
		{some(1), func() { w.stray(w.victim()) }},
		{some(1), func() { w.victim().misdate() }},
		{some(2), w.flicker},
		{some(3), func() { w.clog(w.victim(), w.spell()) }},
	}
	era, gap := w.era, pick(w, 700*time.Millisecond, 2*time.Second, 5*time.Second)
	strike := func() {
		w.counts.Faults++
		pick(w, w.sites...).takeBackup()
		w.doOneOf(faults)
	}
	alertness := pick(w, 0, 0.1, 0.3)
	w.delicate = func() {
		if w.era == era && w.chance(alertness) {
			w.inThisEra(w.between(0, 300*time.Millisecond), strike)
		}
	}
	var next func()
	next = func() {
		if w.era == era {
			strike()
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

// inThisEra acts after a delay, unless the era has ended by then.
func (w *world) inThisEra(delay time.Duration, action func()) {
	era := w.era
	w.after(delay, func() {
		if w.era == era {
			action()
		}
	})
}

func (w *world) outage(stop func(*site), sites ...*site) {
	for _, s := range sites {
		stop(s)
		w.inThisEra(w.spell(), s.start)
	}
}

func (s *site) resign() {
	for _, m := range s.members {
		if m != nil {
			m.do(m.core.Resign)
		}
	}
}

func (w *world) stopGracefully(s *site) {
	w.tell("%s resigns", s)
	s.resign()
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
	if w.freezes {
		s.freeze(period)
	} else {
		s.pause(period)
	}
}

func (w *world) stall(s *site, period time.Duration) {
	w.tell("the disk of %s stalls for %v", s, period)
	s.stalledUntil = max(s.stalledUntil, w.now+period)
}

func (w *world) clog(s *site, period time.Duration) {
	w.tell("the streams of %s are clogged for %v", s, period)
	s.cloggedUntil = max(s.cloggedUntil, w.now+period)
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
		w.inThisEra(period, w.network.cut(side, others))
	} else {
		w.inThisEra(period, w.network.split(side, others))
	}
}

// flicker hides one region from each other site in turn, for about a TTL, so that reports of
// silence come one by one.
func (w *world) flicker() {
	region, period := w.region(w.victim().region), w.between(time.Second, 2500*time.Millisecond)
	for i, s := range shuffled(w, w.except(region...))[:3] {
		w.inThisEra(time.Duration(i)*period*3/4, func() {
			w.tell("%s does not hear %v for %v", s, region, period)
			w.inThisEra(period, w.network.cut(region, []*site{s}))
		})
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
