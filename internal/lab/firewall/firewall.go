// Package firewall cuts a drill's ports on a real machine off from other machines. Packets are
// dropped at the network device in both directions, so neither end gets a reset or an error, and
// nothing else on the machine is touched. It needs Linux, root and IPv4.
package firewall

import (
	"errors"
	"net/netip"
)

// ErrUnavailable says that this process cannot drop packets.
var ErrUnavailable = errors.New("dropping packets needs nftables (Linux 5.16, as root) and IPv4")

// Cut says what a wall drops.
type Cut struct {
	// Self is this machine, and Far any machine beyond the wall.
	Self, Far netip.Addr
	// Near machines stay within reach.
	Near []netip.Addr
	// Packets from or to these ports are dropped.
	FirstPort, LastPort uint16
}
