package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/connectivity"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/table"
)

// ReportInterval is how often a host should report. One that is silent for more than 2.5 seconds
// flags its site in answers, until after 15 seconds its node takes it to be off.
const ReportInterval = time.Second

const (
	// readingLife is how long a reading of the node's clock is used. Drift makes reports look older
	// by 1% of the reading's age.
	readingLife = 5 * time.Second
	// reportAttempts allows for a node that restarts between the reading and the report.
	reportAttempts = 3
	// reportsPerCall keeps a request small, however large its reports are.
	reportsPerCall = 1000
)

// HostReport is the whole state of one host. It replaces the host's last report.
type HostReport struct {
	// ID is unique in the fleet.
	ID     string
	Attrs  map[string]float64
	Labels map[string]string
	// Measured is a reading of [time.Now] from before the values were taken. Zero means that they
	// are current when [Client.Report] is called.
	Measured time.Time
	// Last says that no report follows, as [Client.Retire] does.
	Last bool
	// Percentages and Sizes may name the attributes that are in per cent and in bytes. The report is
	// refused if the topology gives one of them the other unit.
	Percentages, Sizes []string
}

// nodeClock is what the client knows of the node that it reports to, and of its clock.
type nodeClock struct {
	sync.Mutex
	// away has the hosts that were last reported to another node than the first listed.
	away map[string]*node

	peer         clock.Peer
	heard        clock.Time
	takesCompact bool
}

// Report tells the client's node about hosts of its site. Nothing is saved: report again every
// [ReportInterval], and after an error too. One call for many hosts costs far less than one for each.
//
// Reports go to the first node that [Dial] was given. They go to another only while that one is
// down, and hosts that come back are retired from the other.
func (c *Client) Report(ctx context.Context, hosts ...HostReport) error {
	called := clock.Now()
	born := called
	for _, host := range hosts {
		if !host.Measured.IsZero() {
			born = min(born, called.Add(-time.Since(host.Measured)))
		}
	}
	ctx, cancel := c.bound(ctx)
	defer cancel()
	for part := range slices.Chunk(hosts, reportsPerCall) {
		if err := c.report(ctx, part, born); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) report(ctx context.Context, hosts []HostReport, born clock.Time) error {
	for range reportAttempts {
		if accepted, err := c.offer(ctx, hosts, born); accepted || err != nil {
			return err
		}
	}
	return failf(ErrRefused, "the report was more than five seconds old when it reached the node")
}

// Announce tells the node that some hosts are about to report. From its return on, an answer that
// lacks one of them because its reports are held up on the way is flagged. Without it that holds
// from the host's first successful [Client.Report].
func (c *Client) Announce(ctx context.Context, ids ...string) error {
	return c.announce(ctx, ids, false)
}

// Retire tells the node that some hosts have stopped reporting, so that their silence flags no answer.
func (c *Client) Retire(ctx context.Context, ids ...string) error { return c.announce(ctx, ids, true) }

func (c *Client) announce(ctx context.Context, ids []string, last bool) error {
	hosts := make([]HostReport, len(ids))
	for i, id := range ids {
		hosts[i] = HostReport{ID: id, Last: last}
	}
	ctx, cancel := c.bound(ctx)
	defer cancel()
	for part := range slices.Chunk(hosts, reportsPerCall) {
		if _, err := c.offer(ctx, part, clock.Forever); err != nil {
			return err
		}
	}
	return nil
}

// offer sends hosts to the node. If no reading dates them it announces them, and fetches one.
func (c *Client) offer(ctx context.Context, hosts []HostReport, born clock.Time) (accepted bool, err error) {
	to, err := c.reportee(ctx)
	if err != nil {
		return false, err
	}
	reading, compact := c.nodeClock.at(born)
	request := &kestrelv1.ReportRequest{Clock: reading}
	for _, host := range hosts {
		request.Percentages = append(request.Percentages, host.Percentages...)
		request.Sizes = append(request.Sizes, host.Sizes...)
	}
	if compact && !slices.ContainsFunc(hosts, func(host HostReport) bool { return host.Last }) {
		var builder table.Builder
		rows := make([]table.Row, len(hosts))
		for i, host := range hosts {
			rows[i] = builder.Row(host.ID, host.Attrs, host.Labels)
		}
		request.Compact = table.Encode(rows, 0)
	} else {
		for _, host := range hosts {
			request.Hosts = append(request.Hosts, &kestrelv1.HostReport{Id: host.ID, Attrs: host.Attrs, Labels: host.Labels, Last: host.Last})
		}
	}
	response, err := kestrelv1.NewHostSearchClient(to.data).Report(ctx, request, generatedCodec)
	if err != nil {
		return false, ReadError(err)
	}
	c.nodeClock.observe(request.Clock, response)
	for left, retired := range c.nodeClock.move(hosts, to, to == c.firstNode()) {
		go c.retireFrom(left, retired)
	}
	return response.Accepted, nil
}

func (c *Client) firstNode() *node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[c.listed[0]]
}

// reportee is the first listed node whenever it is connected: that is the hosts' own site.
func (c *Client) reportee(ctx context.Context) (*node, error) {
	first := c.firstNode()
	if first.data.GetState() == connectivity.Ready {
		return first, nil
	}
	first.data.Connect()
	return c.reach(ctx)
}

// retireFrom spares a node the wait for hosts that have left it. If it fails, the wait runs out.
func (c *Client) retireFrom(left *node, hosts []*kestrelv1.HostReport) {
	ctx, cancel := c.bound(c.life)
	defer cancel()
	_, _ = kestrelv1.NewHostSearchClient(left.data).Report(ctx, &kestrelv1.ReportRequest{Hosts: hosts}, generatedCodec)
}

// move notes where some hosts now report, and returns their last words for the stand-ins that they left.
func (n *nodeClock) move(hosts []HostReport, to *node, isFirst bool) map[*node][]*kestrelv1.HostReport {
	n.Lock()
	defer n.Unlock()
	if isFirst && len(n.away) == 0 {
		return nil
	}
	if n.away == nil {
		n.away = map[string]*node{}
	}
	left := map[*node][]*kestrelv1.HostReport{}
	for _, host := range hosts {
		if last := n.away[host.ID]; last != nil && last != to {
			left[last] = append(left[last], &kestrelv1.HostReport{Id: host.ID, Last: true})
		}
		if n.away[host.ID] = to; isFirst || host.Last {
			delete(n.away, host.ID)
		}
	}
	return left
}

func (n *nodeClock) observe(given *kestrelv1.NodeClock, response *kestrelv1.ReportResponse) {
	n.Lock()
	defer n.Unlock()
	reading := response.Clock
	// A node that is behind a lower bound of its clock has lost time, and the bound is of no more use.
	if reading.GetEpoch() == given.GetEpoch() && reading.GetMicroseconds() < given.GetMicroseconds() {
		n.peer = clock.Peer{}
	}
	n.heard, n.takesCompact = clock.Now(), response.TakesCompact
	n.peer.Observe(clock.Epoch(reading.GetEpoch()), clock.FromMicroseconds(reading.GetMicroseconds()), n.heard)
}

// at returns a reading that the node's clock had passed at a local time, or nil if it knows none.
func (n *nodeClock) at(local clock.Time) (reading *kestrelv1.NodeClock, takesCompact bool) {
	n.Lock()
	defer n.Unlock()
	if n.peer.Epoch == 0 || local.Sub(n.heard) > readingLife {
		return nil, false
	}
	return &kestrelv1.NodeClock{Epoch: uint32(n.peer.Epoch), Microseconds: n.peer.At(local).Microseconds()}, n.takesCompact
}
