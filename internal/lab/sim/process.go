package sim

import (
	"time"

	"github.com/gammazero/deque"
)

const million = 1_000_000

// process is something with its own clock that can be paused and killed.
type process struct {
	w  *world
	up bool
	// life counts the deaths, so that no timer outlives its process.
	life        int
	pausedUntil time.Duration
	backlog     []func()
	// The clock gains drift parts per million on true time.
	drift  int64
	offset time.Duration
	// frozenAt, if set, is what it will show when the pause ends.
	frozenAt time.Duration
	// With a processor, its steps wait for their turns. It is enlisted while any do.
	processor *processor
	steps     deque.Deque[func()]
	enlisted  bool
}

func (w *world) newProcess() process {
	return process{w: w, up: true, drift: w.random.Int64N(2*w.maxDrift+1) - w.maxDrift, offset: w.between(0, time.Hour)}
}

func (p *process) clock() time.Duration {
	return p.offset + p.w.now + p.w.now*time.Duration(p.drift)/million
}

func (p *process) running() bool { return p.up && p.pausedUntil == 0 }

// run acts now, or when the pause ends, or never if the process is dead.
func (p *process) run(action func()) {
	if p.running() {
		p.perform(action)
	} else if p.up {
		p.backlog = append(p.backlog, action)
	}
}

// after sets a timer on the process's own clock.
func (p *process) after(delay time.Duration, action func()) {
	life := p.life
	p.w.after(max(0, delay)*million/time.Duration(million+p.drift)+2, func() {
		if p.life == life {
			p.run(action)
		}
	})
}

func (p *process) pause(period time.Duration) {
	if !p.up {
		return
	}
	until := max(p.pausedUntil, p.w.now+period)
	p.pausedUntil = until
	p.w.after(period, func() {
		if p.pausedUntil == until && p.w.now >= until {
			p.resume()
		}
	})
}

// freeze is a pause in which the clock stands still, as in a virtual machine.
func (p *process) freeze(period time.Duration) {
	if p.running() {
		p.frozenAt = p.clock()
	}
	p.pause(period)
}

func (p *process) resume() {
	if p.frozenAt != 0 {
		p.offset -= p.clock() - p.frozenAt
		p.frozenAt = 0
	}
	backlog, life := p.backlog, p.life
	p.pausedUntil, p.backlog = 0, nil
	for _, action := range backlog {
		if p.life == life {
			p.run(action)
		}
	}
}

func (p *process) kill() {
	p.up, p.pausedUntil, p.backlog = false, 0, nil
	p.frozenAt = 0
	p.steps.Clear()
	p.life++
}
