// Package meter reads what a machine has used of its processors and its network, from Linux's /proc.
package meter

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"

	"example.com/kestrel/internal/lab/history"
)

// Use is a machine's running totals, or the difference of two. Processor time is in seconds.
type Use struct {
	// Cores is all the time that there was, and DiskWait the idle part in which a core's task waited for a disk.
	Cores    float64 `json:"cores"`
	DiskWait float64 `json:"disk_wait"`
	// Busy is all the time that was not idle. Stolen is the part of it that a hypervisor withheld.
	Busy   float64 `json:"busy"`
	Stolen float64 `json:"stolen"`
	Nodes  float64 `json:"nodes"`
	Load   float64 `json:"load"`
	// NodesQueued and LoadQueued are how long their threads waited for a core, and DiskStalled how long any waited for a disk.
	// They are zero if the kernel does not count that.
	NodesQueued float64 `json:"nodes_queued"`
	LoadQueued  float64 `json:"load_queued"`
	DiskStalled float64 `json:"disk_stalled"`

	PacketsIn  float64 `json:"packets_in"`
	PacketsOut float64 `json:"packets_out"`
	BytesIn    float64 `json:"bytes_in"`
	BytesOut   float64 `json:"bytes_out"`
	// Datagrams are the UDP among the packets out, and Resent the TCP segments that were sent again.
	Datagrams float64 `json:"datagrams_out"`
	Resent    float64 `json:"segments_resent"`
	// DiskWrites counts the requests to write or flush.
	DiskWrites float64 `json:"disk_writes"`
}

// Plus adds a multiple of other.
func (u Use) Plus(factor float64, other Use) Use {
	for i, field := range u.fields() {
		*field += factor * *other.fields()[i]
	}
	return u
}

// Max takes the larger of each figure.
func (u Use) Max(other Use) Use {
	for i, field := range u.fields() {
		*field = max(*field, *other.fields()[i])
	}
	return u
}

func (u *Use) fields() []*float64 {
	return []*float64{
		&u.Cores, &u.DiskWait, &u.Busy, &u.Stolen, &u.Nodes, &u.Load, &u.NodesQueued, &u.LoadQueued, &u.DiskStalled,
		&u.PacketsIn, &u.PacketsOut, &u.BytesIn, &u.BytesOut, &u.Datagrams, &u.Resent, &u.DiskWrites,
	}
}

// Reading is the totals at one time.
type Reading struct {
	At history.Time `json:"at"`
	Use
}

// Readings are in order of time.
type Readings []Reading

// Between is what was used from one time to another, taking use as even between readings.
func (r Readings) Between(from, to history.Time) Use { return r.at(to).Plus(-1, r.at(from)) }

// Rate is Between for each second.
func (r Readings) Rate(from, to history.Time) Use {
	return Use{}.Plus(1/max(to.Sub(from), time.Millisecond).Seconds(), r.Between(from, to))
}

func (r Readings) at(t history.Time) Use {
	next, _ := slices.BinarySearchFunc(r, t, func(reading Reading, t history.Time) int { return cmp.Compare(reading.At, t) })
	switch {
	case len(r) == 0:
		return Use{}
	case next == 0 || next == len(r):
		return r[max(next-1, 0)].Use
	}
	before, after := r[next-1], r[next]
	return before.Plus(float64(t-before.At)/float64(after.At-before.At), after.Plus(-1, before.Use))
}

// Meter watches one machine.
type Meter struct {
	// Addr picks the network device.
	Addr netip.Addr
	// Dir picks the disk.
	Dir string
	// Nodes and Load are process IDs.
	Nodes, Load []int

	began  time.Time
	device string
}

// Read takes a reading. A process that has ended counts as nothing.
func (m *Meter) Read() (Reading, error) {
	if m.began.IsZero() {
		m.began, m.device = time.Now(), deviceOf(m.Addr)
	}
	proc, procErr := procfs.NewDefaultFS()
	self, selfErr := procfs.Self()
	if err := errors.Join(procErr, selfErr); err != nil {
		return Reading{}, err
	}
	now := time.Now()
	stat, statErr := proc.Stat()
	devices, devicesErr := self.NetDev()
	snmp, snmpErr := self.Snmp()
	device := devices[m.device]
	// Idle time is measured, but the other kinds are sampled at the kernel's ticks.
	cores := now.Sub(m.began).Seconds() * float64(len(stat.CPU))
	busy := cores - stat.CPUTotal.Idle - stat.CPUTotal.Iowait
	return Reading{history.At(now), Use{
		Cores: cores, DiskWait: stat.CPUTotal.Iowait, Busy: busy, Stolen: stat.CPUTotal.Steal, Nodes: ProcessorTime(m.Nodes), Load: ProcessorTime(m.Load),
		NodesQueued: queued(m.Nodes), LoadQueued: queued(m.Load), DiskStalled: diskStalled(proc),
		PacketsIn: float64(device.RxPackets), PacketsOut: float64(device.TxPackets),
		BytesIn: float64(device.RxBytes), BytesOut: float64(device.TxBytes),
		Datagrams: *cmp.Or(snmp.Udp.OutDatagrams, new(float64)), Resent: *cmp.Or(snmp.RetransSegs, new(float64)),
		DiskWrites: diskWrites(m.Dir),
	}}, errors.Join(statErr, devicesErr, snmpErr)
}

// Process reads one process's counters.
func Process(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// Descriptors counts a process's open files and connections, or is zero if it cannot.
func Descriptors(pid int) int {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	count, _ := process.FileDescriptorsLen()
	return count
}

// ProcessorTime adds up what some processes have used.
func ProcessorTime(pids []int) (seconds float64) {
	for _, pid := range pids {
		stat, _ := Process(pid)
		seconds += stat.CPUTime()
	}
	return seconds
}

// queued adds up how long the threads of some processes have waited for a core.
func queued(pids []int) (seconds float64) {
	return float64(scheduled(pids).WaitingNanoseconds) / 1e9
}

// WakeUps adds up how often the threads of some processes have been given a core.
func WakeUps(pids ...int) float64 { return float64(scheduled(pids).RunTimeslices) }

func scheduled(pids []int) (sum procfs.ProcSchedstat) {
	for _, pid := range pids {
		threads, _ := procfs.AllThreads(pid)
		for _, thread := range threads {
			stat, _ := thread.Schedstat()
			sum.WaitingNanoseconds += stat.WaitingNanoseconds
			sum.RunTimeslices += stat.RunTimeslices
		}
	}
	return sum
}

func diskStalled(proc procfs.FS) (seconds float64) {
	pressure, err := proc.PSIStatsForResource("io")
	if err != nil || pressure.Some == nil {
		return 0
	}
	return float64(pressure.Some.Total) / 1e6
}

// diskWrites is zero for a file system that has no block device.
func diskWrites(dir string) float64 {
	var stat unix.Stat_t
	disks, err := blockdevice.NewDefaultFS()
	if err != nil || unix.Stat(dir, &stat) != nil {
		return 0
	}
	all, _ := disks.ProcDiskstats()
	for _, disk := range all {
		if unix.Mkdev(disk.MajorNumber, disk.MinorNumber) == uint64(stat.Dev) { //nolint:unconvert // Its type differs between systems.
			return float64(disk.WriteIOs)
		}
	}
	return 0
}

// deviceOf names the device whose network holds an address, or is empty.
func deviceOf(addr netip.Addr) string {
	devices, _ := net.Interfaces()
	for _, device := range devices {
		networks, _ := device.Addrs()
		for _, network := range networks {
			if prefix, err := netip.ParsePrefix(network.String()); err == nil && prefix.Contains(addr) {
				return device.Name
			}
		}
	}
	return ""
}
