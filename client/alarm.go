package client

import (
	"time"

	"example.com/kestrel/internal/shared/clock"
)

// alarm is a session's one timer for all its lifelines. A confirmation only puts a deadline off, so it need not touch
// the timer: the lifelines are visited when the first of their deadlines, as of the last visit, has come.
// The session's lock guards it.
type alarm struct {
	timer *time.Timer
	// lines has those that have been alive with leases since the last visit. None has a deadline before first.
	lines []*lifeline
	first clock.Instant
}

// watchDeadline makes sure that a lifeline is checked at its deadline.
func (s *Session) watchDeadline(line *lifeline, now clock.Instant) {
	a := &s.alarm
	sooner := len(a.lines) == 0 || line.deadline.Before(a.first)
	if !line.watched {
		line.watched = true
		a.lines = append(a.lines, line)
	}
	if sooner {
		a.first = line.deadline
		s.setAlarm(now)
	}
}

func (s *Session) setAlarm(now clock.Instant) {
	wait := min(s.alarm.first.Sub(now), lookAfter)
	if s.alarm.timer != nil {
		s.alarm.timer.Reset(wait)
		return
	}
	s.alarm.timer = time.AfterFunc(wait, func() {
		s.mu.Lock()
		defer s.unlock()
		s.checkDeadlines()
	})
}

// checkDeadlines brings all leases in line with the clock, and puts the alarm off.
func (s *Session) checkDeadlines() {
	a, now := &s.alarm, clock.Present()
	if len(a.lines) == 0 {
		return
	}
	if now.Before(a.first) {
		s.setAlarm(now)
		return
	}
	lines := a.lines
	a.lines = nil
	for _, line := range lines {
		line.watched = false
	}
	for _, line := range lines {
		line.check()
	}
}
