package client

// A call that must check something after its grant gets a withheld lease. The library can write under that and give it up,
// but the controller is told nothing of it, and no Work runs for it, unless the call succeeds and discloses it.

// disclose gives the controller a withheld lease, unless that has ended or been recalled meanwhile.
func (l *Lease) disclose() error {
	s := l.session
	s.mu.Lock()
	defer s.unlock()
	if state := l.check(); l.ended != nil || l.recalled {
		return failf(ErrRefused, "%q was not granted for long enough: %v", l.key, state)
	}
	l.withheld = false
	s.emit(Granted, l)
	if l.doubted {
		s.emit(Doubt, l)
	}
	l.review()
	return nil
}
