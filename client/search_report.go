package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/shared/table"
)

// ReportInterval is how often a host should report. One that is silent for more than 2.5 seconds
// flags its site in answers until it returns or retires, even if its client is closed.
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
	// away has, for each host, the nodes other than the first listed that may expect it.
	away map[string][]*node
	// unanswered has the hosts that the first was sent before it had told its site. No stand-in can pass on their retirements.
	unanswered map[string]bool
	// failing has the nodes that are passed over until they answer a probe, and whether one is under way.
	failing map[*node]bool

	peer         clock.Peer
	heard        clock.Time
	takesCompact bool

	// last is the place of the latest call.
	last order
	// contacts has the nodes that have been sent hosts.
	contacts map[*node]contact
}

// order places a call among the client's, so that one which is held up cannot undo a later one.
type order struct{ sender, serial uint64 }

func (n *nodeClock) nextOrder() order {
	n.Lock()
	defer n.Unlock()
	n.last = order{sender: cmp.Or(n.last.sender, rand.Uint64()|1), serial: n.last.serial + 1}
	return n.last
}

func (o order) request(hosts []*kestrelv1.HostReport) *kestrelv1.ReportRequest {
	return &kestrelv1.ReportRequest{Sender: o.sender, Serial: o.serial, Hosts: hosts}
}

// Report tells the client's node about hosts of its site. Nothing is saved: report again every
// [ReportInterval], and after an error too. One call for many hosts costs far less than one for each.
//
// A report that is over five seconds old fails the call with [ErrRefused], but the others are taken, and its host
// is announced. If the call retires a host, that is [ErrUnknown], as is any other failure after the node may have taken some.
//
// Reports go to the first node that [Dial] was given. They go to another only while that one takes
// none, and hosts that come back are retired from the other.
func (c *Client) Report(ctx context.Context, hosts ...HostReport) error {
	// Read in this order, a pause between the two only makes the reports older.
	called, at := clock.Now(), time.Now()
	place := c.nodeClock.nextOrder()
	ctx, cancel := c.bound(ctx)
	defer cancel()
	tooOld := false
	var tries attempts
	for part := range slices.Chunk(hosts, reportsPerCall) {
		born := slices.Repeat([]clock.Time{called}, len(part))
		for i, host := range part {
			if !host.Measured.IsZero() {
				born[i] = called.Add(-min(max(at.Sub(host.Measured), at.Round(0).Sub(host.Measured), 0), time.Hour))
			}
		}
		accepted, err := c.report(ctx, &tries, place, part, func() []clock.Time { return predate(born, time.Since(at.Round(0))-clock.Now().Sub(called)) })
		if err != nil {
			return err
		}
		tooOld = tooOld || !accepted
	}
	if tooOld && slices.ContainsFunc(hosts, func(host HostReport) bool { return host.Last }) {
		return failf(ErrUnknown, "a report was more than five seconds old when it reached the node, but hosts have retired by the call")
	} else if tooOld {
		return failf(ErrRefused, "a report was more than five seconds old when it reached the node")
	}
	return nil
}

// predate allows for a time in which the date has run on and the machine's clock has not, as in a freeze.
func predate(born []clock.Time, lost time.Duration) []clock.Time {
	born = slices.Clone(born)
	for i := range born {
		born[i] = born[i].Add(-min(max(lost, 0), time.Hour))
	}
	return born
}

// report asks for born at each attempt, since the reading that dates one may be from after a freeze.
func (c *Client) report(ctx context.Context, tries *attempts, place order, hosts []HostReport, born func() []clock.Time) (accepted bool, err error) {
	for attempt := 0; attempt < reportAttempts && !accepted && err == nil; attempt++ {
		accepted, err = c.offer(ctx, tries, place, hosts, born())
	}
	return accepted, err
}

// ForgetSilent tells the first node that [Dial] was given that the hosts which have fallen silent at its
// site are gone and not cut off, so that they flag no more answers. It needs an operator's identity.
func (c *Client) ForgetSilent(ctx context.Context) error {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	_, _, err := callReport(ctx, c.reportNodes()[0], &kestrelv1.ReportRequest{ForgetSilent: true})
	return err
}

// Announce tells the node that some hosts are about to report. From its return on, an answer that
// lacks one of them because its reports are held up on the way is flagged. Without it that holds
// from the host's first successful [Client.Report].
func (c *Client) Announce(ctx context.Context, ids ...string) error {
	return c.announce(ctx, ids, false)
}

// Retire tells the node that some hosts have stopped reporting, so that their silence flags no answer.
// It is safe to repeat after [ErrUnknown].
func (c *Client) Retire(ctx context.Context, ids ...string) error { return c.announce(ctx, ids, true) }

func (c *Client) announce(ctx context.Context, ids []string, last bool) error {
	hosts, place := make([]HostReport, len(ids)), c.nodeClock.nextOrder()
	for i, id := range ids {
		hosts[i] = HostReport{ID: id, Last: last}
	}
	ctx, cancel := c.bound(ctx)
	defer cancel()
	var tries attempts
	for part := range slices.Chunk(hosts, reportsPerCall) {
		if _, err := c.offer(ctx, &tries, place, part, nil); err != nil {
			return err
		}
	}
	return nil
}

// offer sends hosts to the node. If no reading dates them it announces them, and fetches one.
func (c *Client) offer(ctx context.Context, tries *attempts, place order, hosts []HostReport, born []clock.Time) (accepted bool, err error) {
	request := place.request(nil)
	compact := c.nodeClock.date(request, born)
	for _, host := range hosts {
		request.Percentages = append(request.Percentages, host.Percentages...)
		request.Sizes = append(request.Sizes, host.Sizes...)
	}
	retires := slices.ContainsFunc(hosts, func(host HostReport) bool { return host.Last })
	if compact && !retires {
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
	to, response, err := c.sendReport(ctx, tries, request, func(to *node, first bool) { c.nodeClock.visit(hosts, to, first) })
	if err != nil {
		return false, err
	}
	c.nodeClock.observe(request.Clock, response)
	for left, retired := range c.nodeClock.move(hosts, to) {
		// A client may be closed right after a last word, and no other site will hear those hosts.
		if request := place.request(retired); !retires || !tell(ctx, left, request) {
			go c.retireFrom(left, request)
		}
	}
	first := c.reportNodes()[0]
	if retired := c.nodeClock.owedFirst(hosts, to == first); len(retired) > 0 {
		go c.retireFrom(first, place.request(retired))
	}
	return response.Accepted, nil
}

// retireFrom tells a node that hosts have left it. Until it hears that, it takes them to be cut off.
func (c *Client) retireFrom(left *node, request *kestrelv1.ReportRequest) {
	for c.life.Err() == nil && !tell(c.life, left, request) {
		sleep.For(c.life, ReportInterval)
	}
}

// visit notes that hosts are being sent to a node, which may take them even if the call fails.
func (n *nodeClock) visit(hosts []HostReport, to *node, first bool) {
	n.Lock()
	defer n.Unlock()
	if first && n.contacts[to].site != "" {
		return
	}
	if n.away == nil {
		n.away, n.unanswered = map[string][]*node{}, map[string]bool{}
	}
	for _, host := range hosts {
		if first {
			n.unanswered[host.ID] = true
		} else if !slices.Contains(n.away[host.ID], to) {
			n.away[host.ID] = append(n.away[host.ID], to)
		}
	}
}

// owedFirst follows a call that the first node or a stand-in has taken, and returns the last words that the first has yet to hear.
func (n *nodeClock) owedFirst(hosts []HostReport, takenByFirst bool) (retired []*kestrelv1.HostReport) {
	n.Lock()
	defer n.Unlock()
	for _, host := range hosts {
		if n.unanswered[host.ID] && host.Last && !takenByFirst {
			retired = append(retired, &kestrelv1.HostReport{Id: host.ID, Last: true})
		}
		if host.Last || takenByFirst {
			delete(n.unanswered, host.ID)
		}
	}
	return retired
}

// move notes that a node has taken some hosts, and returns their last words for the stand-ins that they left.
func (n *nodeClock) move(hosts []HostReport, to *node) map[*node][]*kestrelv1.HostReport {
	n.Lock()
	defer n.Unlock()
	if len(n.away) == 0 {
		return nil
	}
	left := map[*node][]*kestrelv1.HostReport{}
	for _, host := range hosts {
		visited := n.away[host.ID]
		delete(n.away, host.ID)
		for _, standIn := range visited {
			if standIn != to {
				left[standIn] = append(left[standIn], &kestrelv1.HostReport{Id: host.ID, Last: true})
			} else if !host.Last {
				n.away[host.ID] = []*node{to}
			}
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
	n.peer.Follow(clock.Epoch(reading.GetEpoch()), clock.FromMicroseconds(reading.GetMicroseconds()), n.heard)
}

// date gives a request readings that the node's clock had passed at some local times, if it knows any.
func (n *nodeClock) date(request *kestrelv1.ReportRequest, born []clock.Time) (takesCompact bool) {
	n.Lock()
	defer n.Unlock()
	if n.peer.Epoch == 0 || len(born) == 0 || slices.Max(born).Sub(n.heard) > readingLife {
		return false
	}
	oldest := n.peer.At(slices.Min(born)).Microseconds()
	request.Clock = &kestrelv1.NodeClock{Epoch: uint32(n.peer.Epoch), Microseconds: oldest}
	if slices.Min(born) != slices.Max(born) {
		for _, local := range born {
			request.LaterUs = append(request.LaterUs, uint64(max(n.peer.At(local).Microseconds()-oldest, 0)))
		}
	}
	return n.takesCompact
}
