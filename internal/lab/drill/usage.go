package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/meter"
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
	// Renewals are what all nodes send to renew sessions: to sponsors, and from them.
	RenewalsPerSecond     float64 `json:"renewal_messages_per_s"`
	RenewalBytesPerSecond float64 `json:"renewal_bytes_per_s"`
	// Datagrams between regions are renewals, their acknowledgements and the voters' heartbeats.
	DatagramsPerSecond     float64 `json:"datagrams_per_s"`
	DatagramBytesPerSecond float64 `json:"datagram_bytes_per_s"`
	StreamBytesPerSecond   float64 `json:"stream_bytes_per_s"`
	// Packets are all that crossed the test network. Those that are not datagrams, acknowledgements or part-filled are full segments.
	PacketsPerSecond          float64 `json:"packets_per_s"`
	AcknowledgementsPerSecond float64 `json:"acknowledgements_per_s"`
	PartFilledPerSecond       float64 `json:"part_filled_per_s"`
	RouterCPUSeconds          float64 `json:"router_cpu_s"`
	// A wake-up is each time that a thread was given a core.
	NodeWakeUpsPerSecond float64 `json:"node_wake_ups_per_s"`
	LoadWakeUpsPerSecond float64 `json:"load_wake_ups_per_s"`

	Roles map[string]RoleUsage `json:"roles"`
}

// nodeUsage is what one node has used, and holds.
type nodeUsage struct {
	CPUSeconds, ResidentMB, MessagesPerSecond float64
	RenewalsPerSecond, RenewalBytesPerSecond  float64
	Descriptors                               int
}

// readNodes gives the nodes' use since an earlier reading, if there is one.
func readNodes(nodes []*launch.Site, since map[string]nodeUsage) (used map[string]nodeUsage, err error) {
	used = map[string]nodeUsage{}
	for _, node := range nodes {
		stat, failure := meter.Process(node.PID())
		used[node.Name] = nodeUsage{
			CPUSeconds: stat.CPUTime() - since[node.Name].CPUSeconds, ResidentMB: float64(stat.ResidentMemory()) / 1e6, Descriptors: meter.Descriptors(node.PID()),
		}
		err = errors.Join(err, failure)
	}
	return used, err
}

type sample struct {
	at          time.Time
	nodes       map[string]nodeUsage
	loadSeconds float64
	network     testnet.Stats

	nodeWakeUps, loadWakeUps float64
}

func (d *Drill) sample(since sample) (s sample, err error) {
	s.at = time.Now()
	if !d.Loopback {
		s.network, err = d.network.Stats()
	}
	var pids []int
	for _, w := range d.workers {
		pids = append(pids, w.process.PID())
	}
	for _, searcher := range d.searchers {
		pids = append(pids, searcher.process.PID())
	}
	s.loadSeconds = meter.ProcessorTime(pids) - since.loadSeconds
	s.loadWakeUps = meter.WakeUps(pids...) - since.loadWakeUps
	s.nodeWakeUps = -since.nodeWakeUps
	for _, node := range d.cluster.Sites {
		s.nodeWakeUps += meter.WakeUps(node.PID())
	}
	var nodesErr error
	s.nodes, nodesErr = readNodes(d.cluster.Sites, since.nodes)
	return s, errors.Join(err, nodesErr)
}

// measureUsage measures the processes while wait runs, on systems that have /proc.
func (d *Drill) measureUsage(wait func()) {
	messagesBefore, err := countMessages(d.ctx, d.cluster)
	d.expect(err)
	before, beforeErr := d.sample(sample{})
	wait()
	after, afterErr := d.sample(before)
	if beforeErr != nil || afterErr != nil {
		return
	}
	seconds := after.at.Sub(before.at).Seconds()
	u := &Usage{
		Seconds:                seconds,
		LoadCPUSeconds:         after.loadSeconds,
		DatagramsPerSecond:     float64(after.network.UDP.Packets-before.network.UDP.Packets) / seconds,
		DatagramBytesPerSecond: float64(after.network.UDP.Bytes-before.network.UDP.Bytes) / seconds,
		StreamBytesPerSecond:   float64(after.network.TCP.Bytes-before.network.TCP.Bytes) / seconds,
	}
	rate := func(count uint64) float64 { return math.Round(float64(count) / seconds) }
	u.PacketsPerSecond = rate(after.network.TCP.Packets + after.network.UDP.Packets - before.network.TCP.Packets - before.network.UDP.Packets)
	u.AcknowledgementsPerSecond = rate(after.network.Acknowledgements - before.network.Acknowledgements)
	u.PartFilledPerSecond = rate(after.network.PartFilled - before.network.PartFilled)
	u.RouterCPUSeconds = (after.network.RouterCPU - before.network.RouterCPU).Seconds()
	u.NodeWakeUpsPerSecond, u.LoadWakeUpsPerSecond = math.Round(after.nodeWakeUps/seconds), math.Round(after.loadWakeUps/seconds)
	messages, err := countMessages(d.ctx, d.cluster)
	d.expect(err)
	addMessages(after.nodes, messagesBefore, messages)
	u.addNodes(d.layout, after.nodes)
	d.result.Usage = u
}

// addNodes completes the figures.
func (u *Usage) addNodes(l *layout, nodes map[string]nodeUsage) {
	u.addRoles(l, nodes)
	idle := l.withoutReplica()
	u.IdleNodes = len(idle)
	for i, site := range l.fleet {
		node := nodes[site.Name]
		u.NodeCPUSeconds += node.CPUSeconds
		u.NodesResidentMB += node.ResidentMB
		u.RenewalsPerSecond += node.RenewalsPerSecond
		u.RenewalBytesPerSecond += node.RenewalBytesPerSecond
		percent := 100 * node.CPUSeconds / u.Seconds
		if percent > u.BusiestCPUPercent {
			u.Busiest, u.BusiestCPUPercent = site.Name, percent
		}
		if slices.Contains(idle, int32(i)) {
			u.IdleResidentMB = max(u.IdleResidentMB, node.ResidentMB)
			u.IdleCPUPercent += percent / float64(len(idle))
		}
	}
	for _, figure := range []*float64{
		&u.Seconds, &u.NodeCPUSeconds, &u.LoadCPUSeconds, &u.NodesResidentMB, &u.BusiestCPUPercent, &u.IdleResidentMB,
		&u.IdleCPUPercent, &u.RenewalsPerSecond, &u.RenewalBytesPerSecond, &u.DatagramsPerSecond, &u.DatagramBytesPerSecond, &u.StreamBytesPerSecond,
	} {
		*figure = math.Round(*figure*100) / 100
	}
}

func (d *Drill) noteNetwork() {
	if !d.Loopback {
		stats, err := d.network.Stats()
		d.must(err)
		d.result.Network = &stats
	}
}

// startProfiles profiles the chosen nodes' CPU over the calm, and again over the first fault, and then their heaps.
func (d *Drill) startProfiles() {
	for _, name := range d.Profile {
		d.helpers.Go(func() {
			if err := profileNode(d.ctx, d.cluster, d.cluster.Site(name), d.Dir, d.Calm); err != nil {
				d.Progress("no profile of %s: %v", name, err)
			}
		})
	}
}

func profileNode(ctx context.Context, cluster *launch.Cluster, node *launch.Site, dir string, calm time.Duration) error {
	cpu := func(duration time.Duration) string {
		return fmt.Sprintf("profile?seconds=%.0f", max(duration.Seconds(), 1))
	}
	take := func(stage, query string) error {
		profile, err := get(ctx, cluster, node.HTTP+"/debug/pprof/"+query)
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(dir, node.Name+"-"+stage+".pprof"), profile, 0o600)
	}
	return errors.Join(take("calm", cpu(calm)), take("fault", cpu(shortFault)), take("heap", "heap?gc=1"))
}

type messageCount struct {
	site string
	// at is zero if the node did not answer.
	at                               time.Time
	renewals, renewalBytes, received float64
}

var messageMetric = regexp.MustCompile(`(?m)^kestrel_transport_(\w+)_total{kind="([^"]*)".*} (\S+)$`)

// countMessages reads each node's counters.
func countMessages(ctx context.Context, cluster *launch.Cluster) ([]messageCount, error) {
	const atOnce = 8
	counts := make([]messageCount, len(cluster.Sites))
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i, node := range cluster.Sites {
		group.Go(func() error {
			metrics, err := get(ctx, cluster, metricsURL(node, "transport_sent_messages", "transport_sent_bytes", "transport_received_messages"))
			if err != nil {
				return err
			}
			counts[i].site, counts[i].at = node.Name, time.Now()
			for _, match := range messageMetric.FindAllSubmatch(metrics, -1) {
				value, _ := strconv.ParseFloat(string(match[3]), 64)
				switch counter := string(match[1]); {
				case counter == "received_messages":
					counts[i].received += value
				case string(match[2]) != "renewal":
				case counter == "sent_bytes":
					counts[i].renewalBytes += value
				default:
					counts[i].renewals += value
				}
			}
			return nil
		})
	}
	err := group.Wait()
	return counts, err
}

// addMessages works out the nodes' rates between two counts.
func addMessages(nodes map[string]nodeUsage, before, after []messageCount) {
	for i, now := range after {
		then := before[i]
		if then.at.IsZero() || !now.at.After(then.at) {
			continue
		}
		node, between := nodes[now.site], now.at.Sub(then.at).Seconds()
		node.MessagesPerSecond = (now.received - then.received) / between
		node.RenewalsPerSecond = (now.renewals - then.renewals) / between
		node.RenewalBytesPerSecond = (now.renewalBytes - then.renewalBytes) / between
		nodes[now.site] = node
	}
}

// metricsURL names the counters that are wanted. Whole scrapes of a thousand nodes would load the machine.
func metricsURL(node *launch.Site, counters ...string) string {
	query := url.Values{}
	for _, counter := range counters {
		query.Add("name[]", "kestrel_"+counter+"_total")
	}
	return node.HTTP + "/metrics?" + query.Encode()
}

func get(ctx context.Context, cluster *launch.Cluster, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := cluster.HTTP.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", url, response.Status)
	}
	return io.ReadAll(response.Body)
}
