package client

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
)

const (
	// reportPatience is how long a node may take over a report while there is another to try.
	reportPatience = 2 * time.Second
	// leastPatience keeps a caller's short deadline from being held against a node.
	leastPatience = time.Second
)

func (c *Client) listedNodes() (nodes []*node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, addr := range c.listed {
		nodes = append(nodes, c.nodes[addr])
	}
	return nodes
}

// sendReport gives a request to the first listed node that takes reports. It goes by their answers,
// because a connection whose packets are dropped looks sound for a long time. It calls visit before it tries a stand-in.
func (c *Client) sendReport(ctx context.Context, request *kestrelv1.ReportRequest, visit func(*node)) (*node, *kestrelv1.ReportResponse, error) {
	nodes := c.listedNodes()
	for _, to := range nodes {
		if len(nodes) == 1 || ctx.Err() != nil || c.passedOver(to) {
			continue
		}
		if to != nodes[0] {
			visit(to)
		}
		began := time.Now()
		response, err := callReport(ctx, to, request)
		switch code := status.Code(err); {
		case err == nil:
			return to, response, nil
		case code != codes.Unavailable && (code != codes.DeadlineExceeded || time.Since(began) < leastPatience):
			return nil, nil, ReadError(err)
		}
		c.nodeClock.setFailing(to, true)
	}
	to, err := c.reach(ctx)
	if err != nil {
		return nil, nil, err
	}
	if to != nodes[0] {
		visit(to)
	}
	response, err := kestrelv1.NewHostSearchClient(to.data).Report(ctx, request, generatedCodec)
	if err != nil {
		return nil, nil, ReadError(err)
	}
	return to, response, nil
}

func callReport(ctx context.Context, to *node, request *kestrelv1.ReportRequest) (*kestrelv1.ReportResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, reportPatience)
	defer cancel()
	return kestrelv1.NewHostSearchClient(to.data).Report(ctx, request, generatedCodec)
}

// tell reports whether a node has taken a request that nobody waits for.
func (c *Client) tell(to *node, request *kestrelv1.ReportRequest) bool {
	_, err := callReport(c.life, to, request)
	return err == nil
}

// passedOver reports whether a node has failed to take reports, and then asks whether it is back.
func (c *Client) passedOver(to *node) bool {
	c.nodeClock.Lock()
	defer c.nodeClock.Unlock()
	probed, failing := c.nodeClock.failing[to]
	if failing && !probed {
		c.nodeClock.failing[to] = true
		go func() { c.nodeClock.setFailing(to, !c.tell(to, &kestrelv1.ReportRequest{})) }()
	}
	return failing
}

func (n *nodeClock) setFailing(to *node, failing bool) {
	n.Lock()
	defer n.Unlock()
	if n.failing == nil {
		n.failing = map[*node]bool{}
	}
	if n.failing[to] = false; !failing {
		delete(n.failing, to)
	}
}
