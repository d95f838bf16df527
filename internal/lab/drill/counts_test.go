package drill

import (
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/virtual"
	"example.com/kestrel/internal/lab/virtual/virtualtest"
)

// flow counts messages between nodes, and their payloads' bytes.
type flow struct{ Messages, Bytes float64 }

// cost is what a node on virtual time has done.
type cost struct {
	// Sent and Received are by the kinds of the transport's metrics, such as "renewal" and "group". "" is all of them.
	Sent, Received map[string]flow
	// Packets includes handshakes, acknowledgements, repeats, and answers to clients.
	Packets virtual.Sent
	// Work is the processor time that it was charged.
	Work time.Duration
}

var flowMetric = regexp.MustCompile(`(?m)^kestrel_transport_(sent|received)_(messages|bytes)_total{kind="([^"]*)".*} (\S+)$`)

// costOf returns what some nodes did while wait ran. They must run before and after, and not restart.
func (d *Drill) costOf(set sites, wait func()) map[int32]cost {
	costs := map[int32]cost{}
	for _, site := range set {
		costs[site] = cost{Sent: map[string]flow{}, Received: map[string]flow{}}
	}
	d.addFlows(costs, -1)
	before := map[int32]cost{}
	for _, site := range set {
		before[site] = d.machineCost(site)
	}
	wait()
	for site, c := range costs {
		now, then := d.machineCost(site), before[site]
		c.Work, c.Packets = now.Work-then.Work, now.Packets.Since(then.Packets)
		costs[site] = c
	}
	d.addFlows(costs, +1)
	return costs
}

func (d *Drill) machineCost(site int32) cost {
	return cost{Packets: d.stage.(*virtualFleet).network.SentBy(d.address(site)), Work: d.machine(site).Work()}
}

func (d *Drill) addFlows(costs map[int32]cost, sign float64) {
	for site, c := range costs {
		metrics, err := get(d.ctx, d.cluster, metricsURL(d.cluster.Sites[site],
			"transport_sent_messages", "transport_sent_bytes", "transport_received_messages", "transport_received_bytes"))
		d.must(err)
		for _, match := range flowMetric.FindAllStringSubmatch(string(metrics), -1) {
			value, err := strconv.ParseFloat(match[4], 64)
			d.must(err)
			flows := map[string]map[string]flow{"sent": c.Sent, "received": c.Received}[match[1]]
			for _, kind := range []string{match[3], ""} {
				sum := flows[kind]
				if match[2] == "bytes" {
					sum.Bytes += sign * value
				} else {
					sum.Messages += sign * value
				}
				flows[kind] = sum
			}
		}
	}
}

func TestVirtualNodesCountEachMessageAtBothEnds(t *testing.T) {
	virtualtest.Test(t, func(t *testing.T) {
		var costs map[int32]cost
		scenario := Scenario{Name: "counted", Play: func(d *Drill) {
			costs = d.costOf(d.all(), func() { d.sleep(10 * time.Second) })
		}}
		requirePassed(t, playVirtually(t, scenario, testOptions(t, scenario)))
		var sent, received, renewals, datagrams float64
		var work time.Duration
		for _, c := range costs {
			sent, received = sent+c.Sent[""].Bytes, received+c.Received[""].Bytes
			renewals, datagrams = renewals+c.Sent["renewal"].Messages, datagrams+float64(c.Packets.Datagrams.Packets)
			work += c.Work
			require.Positive(t, c.Work)
		}
		t.Logf("in 10 s: %v bytes of messages, %v renewals, %v datagrams, %v of work", sent, renewals, datagrams, work)
		require.InEpsilon(t, sent, received, 0.05)
		require.Positive(t, renewals)
		require.Greater(t, datagrams, renewals)
	})
}
