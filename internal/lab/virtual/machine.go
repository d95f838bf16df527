package virtual

import (
	"net/netip"
	"sync"
	"time"

	"example.com/kestrel/internal/lab/confine"
)

// WakeCost is the processor time that a goroutine is charged each time that it wakes.
// It makes a calm drill's nodes use what they do on a real machine.
const WakeCost = 100 * time.Microsecond

// Machine outlives the processes that run on it. Its methods are safe for concurrent use.
type Machine struct {
	network *Network
	addr    netip.Addr
	Disk    Disk

	mu      sync.Mutex
	running map[*Process]bool
	// pastWakes counts those of the processes that have ended.
	pastWakes int64
	// cores is each process's share of the processor, or zero for no limit. rationing says that a goroutine hands it out.
	cores     float64
	rationing bool
	// The clock read uptime at readAt, and has since run at rate. The date is ahead by date.
	uptime, date time.Duration
	readAt       time.Time
	rate         float64
}

// NewMachine adds a machine, whose connections leave from the address. Several may have the same.
func (n *Network) NewMachine(addr netip.Addr) *Machine {
	m := &Machine{network: n, addr: addr, running: map[*Process]bool{}, uptime: time.Hour, readAt: time.Now(), rate: 1}
	m.Disk.syncTime, m.Disk.changed.L = usualSyncTime, &m.Disk.mu
	return m
}

// SetCPU gives each process a share of a core, as a control group would, or with zero as much as it wants.
func (m *Machine) SetCPU(cores float64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.cores = cores
	m.allowAll()
	if cores > 0 && !m.rationing {
		m.rationing = true
		outside(func() { go m.ration() })
	}
	return nil
}

func (m *Machine) ration() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for m.cores > 0 {
		period := confine.Period(m.cores)
		m.mu.Unlock()
		time.Sleep(period)
		m.mu.Lock()
		m.allowAll()
	}
	m.rationing = false
}

func (m *Machine) allowAll() {
	for p := range m.running {
		m.allow(p)
	}
}

func (m *Machine) allow(p *Process) {
	const unlimited = 1 << 62
	switch {
	case p.paused || !m.running[p]:
		p.goroutines.Allow(0)
	case m.cores == 0:
		p.goroutines.Allow(unlimited)
	default:
		p.goroutines.Allow(int64(m.cores * float64(confine.Period(m.cores)/WakeCost)))
	}
}

// Work is the processor time that the machine's processes have been charged.
func (m *Machine) Work() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	wakes := m.pastWakes
	for p := range m.running {
		wakes += p.goroutines.Wakes()
	}
	return time.Duration(wakes) * WakeCost
}

// SetClock moves the clock of package shared/clock ahead, and sets how fast it runs from now on. Timers keep true time.
func (m *Machine) SetClock(leap time.Duration, rate float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.uptime, m.readAt, m.rate = m.readClock()+leap, time.Now(), rate
}

func (m *Machine) readClock() time.Duration {
	return m.uptime + time.Duration(float64(time.Since(m.readAt))*m.rate)
}

// StepDate sets the wall clock forward or back.
func (m *Machine) StepDate(step time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.date += step
	for p := range m.running {
		p.goroutines.StepDate(int64(step))
	}
}
