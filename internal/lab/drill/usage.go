package drill

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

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
	// Renewals are what all nodes send to renew sessions: relayed, direct and acknowledging.
	RenewalsPerSecond     float64 `json:"renewal_messages_per_s"`
	RenewalBytesPerSecond float64 `json:"renewal_bytes_per_s"`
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
	renewalsBefore := d.countRenewals()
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
	for i, now := range d.countRenewals() {
		if then := renewalsBefore[i]; now.at.After(then.at) {
			u.RenewalsPerSecond += (now.messages - then.messages) / now.at.Sub(then.at).Seconds()
			u.RenewalBytesPerSecond += (now.bytes - then.bytes) / now.at.Sub(then.at).Seconds()
		}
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
		&u.IdleCPUPercent, &u.RenewalsPerSecond, &u.RenewalBytesPerSecond, &u.DatagramsPerSecond, &u.DatagramBytesPerSecond, &u.StreamBytesPerSecond,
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
	profile, err := d.get(fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", node.HTTP, max(duration.Seconds(), 1)))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(d.Dir, node.Name+"-"+stage+".pprof"), profile, 0o600)
}

type renewalCount struct {
	at              time.Time
	messages, bytes float64
}

var renewalMetric = regexp.MustCompile(`(?m)^kestrel_transport_sent_(messages|bytes)_total{kind="renewal".*} (\S+)$`)

// countRenewals reads each node's counters.
func (d *Drill) countRenewals() []renewalCount {
	const atOnce = 8
	counts := make([]renewalCount, len(d.fleet))
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i, node := range d.cluster.Sites {
		group.Go(func() error {
			metrics, err := d.get(node.HTTP + "/metrics")
			counts[i].at = time.Now()
			for _, match := range renewalMetric.FindAllSubmatch(metrics, -1) {
				value, _ := strconv.ParseFloat(string(match[2]), 64)
				if string(match[1]) == "bytes" {
					counts[i].bytes += value
				} else {
					counts[i].messages += value
				}
			}
			return err
		})
	}
	d.expect(group.Wait())
	return counts
}

func (d *Drill) get(url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(d.ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := d.cluster.HTTP.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", url, response.Status)
	}
	return io.ReadAll(response.Body)
}
