package client

// One address may lead to several nodes, but a session must be renewed at the node that has it.

import (
	"slices"

	"google.golang.org/grpc"

	"example.com/kestrel/api/kestrelv1"
)

// forRenewals is the connection that carries renewals. Dialling again until both meet would keep them clear of data, but
// a balancer that takes turns among other clients' connections too may never oblige within a TTL.
func (n *node) forRenewals() *grpc.ClientConn {
	if n.shared.Load() {
		return n.data
	}
	return n.control
}

// renewsElsewhere waits for the first word on the link's renewals, and reports whether another node than the session's sent it.
// That one's refusal would not show it: it may know the session from earlier, and accept renewals that keep nothing.
func (l *link) renewsElsewhere() bool {
	// A stream that has failed says so to its reader.
	header, _ := l.keepAlive.Header()
	renewedAt := header.Get(kestrelv1.NodeHeader)
	return len(renewedAt) > 0 && !slices.Equal(renewedAt, l.openHeader.Get(kestrelv1.NodeHeader))
}
