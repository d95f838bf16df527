package supervise

import (
	"context"
	"encoding/gob"
	"math"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/kestrel/internal/shared/clock"
)

const (
	// haltLead is how long before the lease's deadline the guard sets out to pause the program.
	haltLead = 25 * time.Millisecond
	// sweepInterval is how often a paused program is paused again, in case a process was being born,
	// and how often the guard looks at a program that runs: it may have gone, or the machine have been
	// suspended, which stops timers.
	sweepInterval = 20 * time.Millisecond
	// The kernel continues a guard that has taken no step for stoppedAfter. One in which no thread runs for frozenAfter
	// even so, as under a debugger, is killed with its program when the lease runs out.
	stoppedAfter = 100 * time.Millisecond
	frozenAfter  = 500 * time.Millisecond
	// settleTime is for how long after a resume a process that stops itself is continued again.
	settleTime = 2 * time.Second
)

// NotifyContext is [signal.NotifyContext] for the signals that this process was not started to
// ignore, as under nohup. Those stay ignored, also for the program.
func NotifyContext(ctx context.Context, signals ...os.Signal) (context.Context, context.CancelFunc) {
	// With no signals at all, every one would count.
	heeded := []os.Signal{syscall.SIGTERM}
	for _, s := range signals {
		if !signal.Ignored(s) {
			heeded = append(heeded, s)
		}
	}
	return signal.NotifyContext(ctx, heeded...)
}

// guard is the program's parent, and the adoptive parent of its orphans.
type guard struct {
	*family
	argv, environment []string
	orders            *mailbox
	outcomes          *os.File
	// until is when the program must be paused, and killAt, once it is stopping, when it is killed.
	until, killAt             time.Duration
	started, paused, stopping bool
	pins                      pins
	// unsettled are the processes that may yet stop themselves after the last resume, until settledAt.
	unsettled []int
	settledAt time.Duration
	// These have the kernel continue the guard, and kill it.
	wakeAfter, dieAfter func(time.Duration)
	// exposed and starting tell the lookouts that the program may be running, and that its start has yet to return.
	exposed, starting atomic.Bool
	// leftPaused says that someone else has paused the program: an outer hold's guard, or a lookout.
	leftPaused chan os.Signal
	// failure says why the program could not start.
	failure string
}

// Guard is the guard's process, given its arguments. It returns when nothing is left of the program.
func Guard(ordersArgument, outcomesArgument string, keptArguments ...string) error {
	for _, argument := range keptArguments {
		kept, err := inherit(argument)
		if err != nil {
			return err
		}
		defer outlastTies(kept).Close()
	}
	from, err := inherit(ordersArgument)
	if err != nil {
		return err
	}
	to, err := inherit(outcomesArgument)
	if err != nil {
		return err
	}
	// The kernel sends the parent's death signal when the starting thread ends, and pins belong to one thread.
	runtime.LockOSThread()
	// A service manager signals every process. Only the holder acts on that.
	_, restore := NotifyContext(context.Background(), syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT)
	defer restore()
	// The kernel repeats no signal that is ignored.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGCONT)
	g := &guard{family: adopt(), orders: readOrders(from), outcomes: to, pins: pins{}, wakeAfter: newAlarm(syscall.SIGCONT), dieAfter: newAlarm(syscall.SIGKILL)}
	g.meanwhile, g.leftPaused = g.keepTime, make(chan os.Signal, 1)
	postLookouts(g.standIn)
	g.run()
	g.brake()
	g.killAll()
	result := outcome{Failure: g.failure}
	if g.status != nil {
		result.Status = *g.status
	}
	// Nobody listens if the holder has died.
	_ = gob.NewEncoder(to).Encode(result)
	return nil
}

// run returns when whatever is left of the program is to be killed.
func (g *guard) run() {
	arrived := g.orders.arrived
	deaths := make(chan os.Signal, 1)
	signal.Notify(deaths, syscall.SIGCHLD)
	signal.Notify(g.leftPaused, resumeSignal)
	collect := takeOverCollections()
	for {
		collect()
		wait := min(g.until-now(), sweepInterval)
		switch {
		case !g.started:
			wait = math.MaxInt64
		case g.paused:
			wait = sweepInterval
		}
		select {
		case _, holderLives := <-arrived:
			if !g.obey(g.orders.latest()) {
				return
			}
			if !holderLives {
				// Nobody renews the lease, so the grace is what is left of it.
				arrived = nil
				g.stop()
				g.killAt = min(g.killAt, now()+g.timeLeft())
			}
		case <-g.leftPaused:
			g.paused = g.started
		case <-deaths:
		case <-time.After(wait):
		}
		if !g.step() {
			return
		}
	}
}

// obey reports whether the program may live on.
func (g *guard) obey(o order) bool {
	if o.Argv != nil {
		g.argv, g.environment = o.Argv, o.Environment
	}
	if o.Stop {
		g.stop()
	}
	return !o.Kill
}

func (g *guard) stop() {
	if g.stopping {
		return
	}
	g.stopping, g.killAt = true, now()+StopTime
	g.signal(syscall.SIGTERM)
}

// step brings the program in line with the clock, and reports whether it may live on.
func (g *guard) step() bool {
	if !g.started {
		return !g.stopping && (g.argv == nil || g.timeLeft() <= 0 || g.start())
	}
	g.keepTime()
	empty := g.reap()
	if g.status != nil {
		// A script ends at once on SIGTERM, which a service manager may send it before the holder has
		// heard. Its workers keep their grace.
		g.stop()
	}
	switch {
	case empty, g.stopping && now() >= g.killAt:
		return false
	case g.timeLeft() <= 0:
		g.halt()
	default:
		g.letRun()
	}
	return true
}

// timeLeft is for how long the program may run, by the holder's latest word.
func (g *guard) timeLeft() time.Duration {
	if until := g.orders.latest().Until; until != 0 {
		g.until = until - haltLead
	}
	return g.until - now()
}

// keepTime pauses a running program whose time is up, and otherwise shows the kernel that the guard is not frozen.
// Any work that grows with the family calls it as it goes, since that may outlast a lease.
func (g *guard) keepTime() {
	switch left := g.timeLeft(); {
	case g.paused || !g.started:
	case left > 0:
		g.setAlarms(left)
	default:
		g.brake()
	}
}

// standIn keeps time on a lookout's thread, so that a guard which is only slow does not pass for a frozen one.
// Once the time is up it pauses the program at each look, and puts off the guard's death only until the next is overdue.
// Only the lookout can take out its own pins. It leaves them in while the guard has the program halted.
func (g *guard) standIn(own pins) {
	if !g.exposed.Load() {
		return
	}
	left := g.orders.latest().Until - haltLead - now()
	if left <= 0 {
		if g.starting.Load() {
			// To pause a process before its exec would hold up its start for good.
			return
		}
		g.census.pause(0)
		select {
		case g.leftPaused <- resumeSignal:
		default:
		}
	}
	if !g.orders.orphaned.Load() {
		g.setDeath(left)
	}
	if !g.exposed.Load() {
		g.dieAfter(0)
	}
	if left > 0 {
		own.unpin(func() {})
	} else {
		g.pinExposed(own)
	}
}

// pinExposed pins the program for a lookout, but leaves the rest to the guard as soon as that steps again.
func (g *guard) pinExposed(own pins) {
	for pid := range descendants(os.Getpid(), nil, childFinder(func() {})) {
		if !g.exposed.Load() {
			return
		}
		if own[pid] || !isGuard(pid) {
			own.pin(pid)
		}
	}
}

// setAlarms covers a guard that takes no further step, while its program has so much time left.
func (g *guard) setAlarms(left time.Duration) {
	g.exposed.Store(true)
	g.wakeAfter(min(left-left/clock.SlewShare, stoppedAfter))
	g.setDeath(left)
}

func (g *guard) setDeath(left time.Duration) { g.dieAfter(max(left-left/clock.SlewShare, frozenAfter)) }

// brake pauses the members that can be found at once.
func (g *guard) brake() {
	g.paused = true
	g.signalGroup(syscall.SIGSTOP)
	// To find a large family on a busy machine may take longer than frozenAfter.
	g.exposed.Store(false)
	g.dieAfter(0)
	g.census.pause(g.group)
}

func (g *guard) halt() {
	g.brake()
	for pid := range g.pause() {
		if !g.pins[pid] && isGuard(pid) {
			// An inner hold's guard does nothing but keep its own program in line, and dies if it is frozen.
			_ = syscall.Kill(pid, syscall.SIGCONT)
		} else {
			g.pins.pin(pid)
		}
	}
}

func (g *guard) letRun() {
	wasPaused := g.paused
	g.paused = false
	g.keepTime()
	g.pins.unpin(g.meanwhile)
	if wasPaused {
		g.unsettled = g.resume()
		g.settledAt = now() + settleTime
	} else if now() < g.settledAt {
		g.unsettled = g.resumeAgain(g.unsettled)
	}
}

func (g *guard) start() bool {
	g.starting.Store(true)
	defer g.starting.Store(false)
	g.setAlarms(max(g.timeLeft(), time.Millisecond))
	command := exec.Command(g.argv[0], g.argv[1:]...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	command.Env = append(os.Environ(), g.environment...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := startTied(command, g.outcomes, &g.census); err != nil {
		g.failure = err.Error()
		return false
	}
	g.started, g.program, g.group = true, command.Process.Pid, command.Process.Pid
	return true
}
