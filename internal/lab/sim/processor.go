package sim

import (
	"time"

	"github.com/gammazero/deque"

	"example.com/kestrel/internal/core/strain"
)

// What a node's work takes at a speed of 1. The ratios are roughly those of real nodes.
const (
	// stepCost is for each wake-up, by a timer or a message.
	stepCost      = 20 * time.Microsecond
	sendCost      = 20 * time.Microsecond
	byteCost      = 5 * time.Nanosecond
	handshakeCost = time.Millisecond
)

// processor is one that some nodes share. They take turns of one step, as under a fair scheduler, so the
// node with most to do is the first to fall behind. A node without a processor does all its work in no time.
type processor struct {
	w *world
	// speed may change at any time.
	speed   float64
	waiting deque.Deque[*process]
	// running is in the middle of a step, which has cost so much yet.
	running *process
	cost    time.Duration
	busy    bool
	// used is the cost of all steps so far.
	used time.Duration
}

// shareProcessor puts some sites' nodes on one processor.
func (w *world) shareProcessor(speed float64, sites ...*site) *processor {
	cpu := &processor{w: w, speed: speed}
	for _, s := range sites {
		s.processor = cpu
	}
	var report func()
	report = func() {
		before := cpu.used
		w.after(time.Second, func() {
			for _, s := range sites {
				s.gauge.Used((cpu.used-before).Seconds()/cpu.speed, s.clock())
			}
			report()
		})
	}
	report()
	return cpu
}

func (s *site) strain(now time.Duration) strain.Reading {
	if s.w.bug == ignoresStrain {
		return strain.Reading{}
	}
	reading := s.gauge.Read(now)
	reading.Crowding = max(reading.Crowding, s.crowding)
	reading.Lateness = max(reading.Lateness, s.lateness)
	reading.Starved = reading.Starved || s.seemsStarved
	return reading
}

// sampleStrain gives even an idle node a timer to tell by, as package threads does.
func (s *site) sampleStrain() {
	const period = 500 * time.Millisecond
	due := (s.clock() + period).Truncate(period)
	s.after(due-s.clock(), func() {
		s.gauge.Woke(due, s.clock())
		s.sampleStrain()
	})
}

// charge makes the present step cost more.
func (p *process) charge(cost time.Duration) {
	if p.processor != nil {
		p.processor.cost += cost
	}
}

// perform acts once the process has had its turn.
func (p *process) perform(action func()) {
	cpu := p.processor
	if cpu == nil || cpu.running == p {
		action()
		return
	}
	p.steps.PushBack(action)
	cpu.enlist(p)
	if !cpu.busy {
		cpu.busy = true
		cpu.w.after(0, cpu.step)
	}
}

func (cpu *processor) enlist(p *process) {
	if !p.enlisted && p.steps.Len() > 0 {
		p.enlisted = true
		cpu.waiting.PushBack(p)
	}
}

func (cpu *processor) step() {
	if cpu.waiting.Len() == 0 {
		cpu.busy = false
		return
	}
	p := cpu.waiting.PopFront()
	// A process that has been killed has no steps left.
	if p.steps.Len() > 0 {
		cpu.running = p
		p.run(p.steps.PopFront())
		cpu.running = nil
	}
	p.enlisted = false
	cpu.enlist(p)
	cost := cpu.cost + stepCost
	cpu.cost = 0
	cpu.used += cost
	cpu.w.after(time.Duration(float64(cost)/cpu.speed), cpu.step)
}
