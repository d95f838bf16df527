package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/shared/table"
)

const (
	// reportPatience is how long a node may take over a report while there is another to try.
	reportPatience = 2 * time.Second
	// leastPatience keeps a caller's short deadline from being held against a node.
	leastPatience = time.Second
	// idleProbeInterval leaves the next call of a regular reporter time to try the stand-in.
	idleProbeInterval = 3 * time.Second
)

// reportNodes returns the listed nodes, and then any other to which a session has taken the client.
func (c *Client) reportNodes() (nodes []*node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, addr := range c.listed {
		nodes = append(nodes, c.nodes[addr])
	}
	if !slices.Contains(nodes, c.current) {
		nodes = append(nodes, c.current)
	}
	return nodes
}

// sendReport gives a request to the first listed node that takes reports. It goes by their answers,
// because a connection whose packets are dropped looks sound for a long time. It calls visit before it tries a node.
func (c *Client) sendReport(ctx context.Context, tries *attempts, request *kestrelv1.ReportRequest, visit func(to *node, first bool)) (*node, *kestrelv1.ReportResponse, error) {
	nodes := c.reportNodes()
	for _, to := range nodes {
		if len(nodes) == 1 || ctx.Err() != nil || c.passedOver(to) {
			continue
		}
		visit(to, to == nodes[0])
		began := time.Now()
		patient, cancel := context.WithTimeout(ctx, reportPatience)
		response, code, err := c.nodeClock.call(patient, to, request)
		cancel()
		if err = tries.outcome(err); err == nil {
			return to, response, nil
		}
		if code != codes.Unavailable && (code != codes.DeadlineExceeded || time.Since(began) < leastPatience) {
			return nil, nil, err
		}
		if c.nodeClock.setFailing(to, true) {
			go c.awaitReturn(to)
		}
	}
	to, err := c.reach(ctx)
	if err != nil {
		return nil, nil, tries.outcome(err)
	}
	visit(to, to == nodes[0])
	response, _, err := c.nodeClock.call(ctx, to, request)
	return to, response, tries.outcome(err)
}

// contact has the highest serial that a node has been sent, and its site if it has told that.
type contact struct {
	serial uint64
	site   string
}

// call is callReport with what the node must know of the client's calls to others.
func (n *nodeClock) call(ctx context.Context, to *node, request *kestrelv1.ReportRequest) (*kestrelv1.ReportResponse, codes.Code, error) {
	n.route(to, request)
	response, code, err := callReport(ctx, to, request)
	if err == nil {
		n.Lock()
		defer n.Unlock()
		n.contacts[to] = contact{n.contacts[to].serial, response.Site}
	}
	return response, code, err
}

// route names a site for a retirement only if every later call to it will show that the client has been elsewhere.
func (n *nodeClock) route(to *node, request *kestrelv1.ReportRequest) {
	retires := slices.ContainsFunc(request.Hosts, (*kestrelv1.HostReport).GetLast)
	n.Lock()
	defer n.Unlock()
	if n.contacts == nil {
		n.contacts = map[*node]contact{}
	}
	n.contacts[to] = contact{max(n.contacts[to].serial, request.Serial), n.contacts[to].site}
	var others []contact
	for at, other := range n.contacts {
		if at != to {
			others = append(others, other)
		}
	}
	slices.SortFunc(others, func(a, b contact) int { return cmp.Compare(b.serial, a.serial) })
	request.SerialElsewhere, request.OtherSites = 0, nil
	for _, other := range others {
		request.SerialElsewhere = max(request.SerialElsewhere, other.serial)
		if retires && other.site != "" && other.serial <= request.Serial && len(request.OtherSites) < table.MaxOtherSites {
			request.OtherSites = append(request.OtherSites, other.site)
		}
	}
}

// callReport makes one attempt. It is refused only if it was never sent, or the node was past a limit.
func callReport(ctx context.Context, to *node, request *kestrelv1.ReportRequest) (*kestrelv1.ReportResponse, codes.Code, error) {
	response, err := to.reports.call(ctx, to.data, request)
	sent := true
	if errors.Is(err, errNotPiped) {
		var reached peer.Peer
		response, err = kestrelv1.NewHostSearchClient(to.data).Report(ctx, request, generatedCodec, grpc.Peer(&reached))
		sent = reached.Addr != nil
	}
	code := status.Code(err)
	if !sent || code == codes.ResourceExhausted {
		return response, code, ReadError(err)
	}
	return response, code, callError(err, ErrUnknown)
}

// tell reports whether a node has taken a request whose failure fails no call.
func tell(ctx context.Context, to *node, request *kestrelv1.ReportRequest) bool {
	ctx, cancel := context.WithTimeout(ctx, reportPatience)
	defer cancel()
	_, _, err := callReport(ctx, to, request)
	return err == nil
}

// passedOver reports whether a node has failed to take reports, and then asks whether it is back.
func (c *Client) passedOver(to *node) bool {
	c.nodeClock.Lock()
	defer c.nodeClock.Unlock()
	probed, failing := c.nodeClock.failing[to]
	if failing && !probed {
		c.nodeClock.failing[to] = true
		go func() { c.nodeClock.setFailing(to, !tell(c.life, to, &kestrelv1.ReportRequest{})) }()
	}
	return failing
}

// awaitReturn probes a failing node even if no call comes, which would else pass it over long after it is back.
func (c *Client) awaitReturn(to *node) {
	for failing := true; failing; {
		failing = sleep.For(c.life, idleProbeInterval) && c.passedOver(to)
	}
}

// setFailing reports whether that is news.
func (n *nodeClock) setFailing(to *node, failing bool) (changed bool) {
	n.Lock()
	defer n.Unlock()
	if n.failing == nil {
		n.failing = map[*node]bool{}
	}
	_, was := n.failing[to]
	if n.failing[to] = false; !failing {
		delete(n.failing, to)
	}
	return was != failing
}
