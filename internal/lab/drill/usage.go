package drill

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/testnet"
)

// Usage is what the calm traffic cost.
type Usage struct {
	Seconds             float64 `json:"seconds"`
	NodeCPUSeconds      float64 `json:"node_cpu_s"`
	LoadCPUSeconds      float64 `json:"load_cpu_s"`
	WritesPerCoreSecond float64 `json:"writes_per_core_s"`
	NodesResidentMB     float64 `json:"nodes_resident_mb"`
	// Busiest is the node that used the most CPU.
	Busiest           string  `json:"busiest_node"`
	BusiestCPUPercent float64 `json:"busiest_node_cpu_percent"`
	// Idle nodes hold no replica. Their memory is the largest, and their CPU the mean.
	IdleNodes      int     `json:"idle_nodes"`
	IdleResidentMB float64 `json:"idle_node_resident_mb"`
	IdleCPUPercent float64 `json:"idle_node_cpu_percent"`
	// Datagrams between regions are renewals, their acknowledgements and the voters' pulses.
	DatagramsPerSecond     float64 `json:"datagrams_per_s"`
	DatagramBytesPerSecond float64 `json:"datagram_bytes_per_s"`
	StreamBytesPerSecond   float64 `json:"stream_bytes_per_s"`
}

type sample struct {
	at          time.Time
	nodes, load []procfs.ProcStat
	network     testnet.Stats
}

func (d *Drill) sample() (s sample, err error) {
	read := func(pid int) (stat procfs.ProcStat) {
		process, failure := procfs.NewProc(pid)
		if failure == nil {
			stat, failure = process.Stat()
		}
		err = errors.Join(err, failure)
		return stat
	}
	s.at = time.Now()
	if !d.Loopback {
		s.network, err = d.network.Stats()
	}
	for _, node := range d.cluster.Sites {
		s.nodes = append(s.nodes, read(node.PID()))
	}
	for _, w := range d.workers {
		s.load = append(s.load, read(w.cmd.Process.Pid))
	}
	for _, searcher := range d.searchers {
		s.load = append(s.load, read(searcher.cmd.Process.Pid))
	}
	return s, err
}

// measureUsage measures the processes while wait runs, on systems that have /proc.
func (d *Drill) measureUsage(wait func()) {
	before, beforeErr := d.sample()
	wait()
	after, afterErr := d.sample()
	if beforeErr != nil || afterErr != nil {
		return
	}
	seconds := after.at.Sub(before.at).Seconds()
	u := &Usage{
		Seconds:                seconds,
		DatagramsPerSecond:     float64(after.network.UDP.Packets-before.network.UDP.Packets) / seconds,
		DatagramBytesPerSecond: float64(after.network.UDP.Bytes-before.network.UDP.Bytes) / seconds,
		StreamBytesPerSecond:   float64(after.network.TCP.Bytes-before.network.TCP.Bytes) / seconds,
	}
	idle := d.withoutReplica()
	u.IdleNodes = len(idle)
	for i, stat := range after.nodes {
		cpu, megabytes := stat.CPUTime()-before.nodes[i].CPUTime(), float64(stat.ResidentMemory())/1e6
		u.NodeCPUSeconds += cpu
		u.NodesResidentMB += megabytes
		if percent := 100 * cpu / seconds; percent > u.BusiestCPUPercent {
			u.Busiest, u.BusiestCPUPercent = d.fleet[i].Name, percent
		}
		if slices.Contains(idle, int32(i)) {
			u.IdleResidentMB = max(u.IdleResidentMB, megabytes)
			u.IdleCPUPercent += 100 * cpu / seconds / float64(len(idle))
		}
	}
	for i, stat := range after.load {
		u.LoadCPUSeconds += stat.CPUTime() - before.load[i].CPUTime()
	}
	for _, figure := range []*float64{
		&u.Seconds, &u.NodeCPUSeconds, &u.LoadCPUSeconds, &u.NodesResidentMB, &u.BusiestCPUPercent, &u.IdleResidentMB,
		&u.IdleCPUPercent, &u.DatagramsPerSecond, &u.DatagramBytesPerSecond, &u.StreamBytesPerSecond,
	} {
		*figure = math.Round(*figure*100) / 100
	}
	d.result.Usage = u
}

func (d *Drill) noteNetwork() {
	if !d.Loopback {
		stats, err := d.network.Stats()
		d.must(err)
		d.result.Network = &stats
	}
}

// startProfiles profiles the chosen nodes' CPU over the calm, and again over the first fault.
func (d *Drill) startProfiles() {
	for _, name := range d.Profile {
		d.helpers.Go(func() {
			node := d.cluster.Site(name)
			if err := errors.Join(d.profile(node, "calm", d.Calm), d.profile(node, "fault", shortFault)); err != nil {
				d.Progress("no profile of %s: %v", name, err)
			}
		})
	}
}

func (d *Drill) profile(node *launch.Site, stage string, duration time.Duration) error {
	url := fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", node.HTTP, max(duration.Seconds(), 1))
	request, err := http.NewRequestWithContext(d.ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := d.cluster.HTTP.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return errors.Join(errors.New(response.Status), err)
	}
	return os.WriteFile(filepath.Join(d.Dir, node.Name+"-"+stage+".pprof"), profile, 0o600)
}
