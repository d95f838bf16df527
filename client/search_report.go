package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/search/clock"
	"example.com/kestrel/internal/search/table"
)

// ReportInterval is how often a host should report. One that is silent for more than 2.5 seconds
// may be left out of an answer without a flag, and after 5 seconds it is gone.
const ReportInterval = time.Second

const (
	// readingLife is how long a reading of the node's clock is used. Drift makes reports look older
	// by 1% of the reading's age.
	readingLife = 5 * time.Second
	// reportAttempts allows for a node that restarts between the reading and the report.
	reportAttempts = 3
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
}

// nodeClock is what the client knows of the clock of the node that it reports to.
type nodeClock struct {
	sync.Mutex
	peer  clock.Peer
	heard clock.Time
}

// Report tells the client's node about hosts of its site. Nothing is saved: report again every
// [ReportInterval], and after an error too. One call for many hosts costs far less than one for each.
func (c *Client) Report(ctx context.Context, hosts ...HostReport) error {
	called := clock.Now()
	born := called
	reports := make([]*kestrelv1.HostReport, len(hosts))
	for i, host := range hosts {
		reports[i] = &kestrelv1.HostReport{Id: host.ID, Attrs: host.Attrs, Labels: host.Labels}
		if !host.Measured.IsZero() {
			born = min(born, called.Add(-time.Since(host.Measured)))
		}
	}
	ctx, cancel := c.bound(ctx)
	defer cancel()
	for part := range slices.Chunk(reports, table.MaxReportsPerCall) {
		if err := c.report(ctx, part, born); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) report(ctx context.Context, hosts []*kestrelv1.HostReport, born clock.Time) error {
	for range reportAttempts {
		request := &kestrelv1.ReportRequest{Clock: c.nodeClock.at(born)}
		if request.Clock != nil {
			request.Hosts = hosts
		}
		response, err := kestrelv1.NewHostSearchClient(c.Conn()).Report(ctx, request, generatedCodec)
		if err != nil {
			return ReadError(err)
		}
		c.nodeClock.observe(response.Clock)
		if response.Accepted {
			return nil
		}
	}
	return failf(ErrRefused, "the report was more than five seconds old when it reached the node")
}

func (n *nodeClock) observe(reading *kestrelv1.NodeClock) {
	n.Lock()
	defer n.Unlock()
	n.heard = clock.Now()
	n.peer.Observe(clock.Epoch(reading.GetEpoch()), clock.FromMicroseconds(reading.GetMicroseconds()), n.heard)
}

// at returns a reading that the node's clock had passed at a local time, or nil if it knows none.
func (n *nodeClock) at(local clock.Time) *kestrelv1.NodeClock {
	n.Lock()
	defer n.Unlock()
	if n.peer.Epoch == 0 || local.Sub(n.heard) > readingLife {
		return nil
	}
	return &kestrelv1.NodeClock{Epoch: uint32(n.peer.Epoch), Microseconds: n.peer.At(local).Microseconds()}
}
