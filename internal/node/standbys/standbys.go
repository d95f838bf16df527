// Package standbys tells each pool member at which cells to wait, and with how much of its capacity.
//
// Every node's [Reporter] describes its members to one node of the region. That node's [Surveyor] asks the cells what
// their pools need, has core/standby work out the plans, and sends back those that have changed. The members' sessions
// then offer the cells what their plans say. A cell that is about to lack room calls the surveyors, which plan again at once.
//
// Nothing here is saved, and no safety rests on it: a cell grants only what a session has offered. Members bring their
// plans to the next surveyor, and two surveyors in one region cost only some evenness.
package standbys

import (
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/wire"
)

// Tick is how often a node with members calls [Reporter.Report].
const Tick = time.Second

// Config is what a Reporter or a Surveyor needs from its node.
type Config struct {
	Site     string
	Network  transport.Network
	Topology func() *topology.Topology
	Caller   *route.Caller
	// Maps may be nil, in a fleet without realms.
	Maps interface{ Atlas() directory.Atlas }
}

// send sends a message of KindStandby, which may be lost.
func send(network transport.Network, to string, message *wire.StandbyMessage) {
	network.Send(to, transport.LaneRequest, transport.KindStandby, wire.Encode(message))
}
