package testnet

import "time"

// LateThreshold is how long after its due time a packet counts as late.
const LateThreshold = 5 * time.Millisecond

// Traffic counts packets as a link with an MTU of 1500 would carry them, IP headers included.
type Traffic struct {
	Packets uint64 `json:"packets"`
	Bytes   uint64 `json:"bytes"`
}

// Stats counts what has happened between regions since the network was created.
type Stats struct {
	// TCP and UDP count delivered packets.
	TCP Traffic `json:"tcp"`
	UDP Traffic `json:"udp"`
	// Acknowledgements are the TCP packets that carry no data, and PartFilled those that carry less than they could.
	Acknowledgements uint64 `json:"acknowledgements"`
	PartFilled       uint64 `json:"part_filled"`
	// Lost counts packets dropped by SetLoss and ImpairSite, and Cut those dropped by a partition.
	Lost uint64 `json:"lost"`
	Cut  uint64 `json:"cut"`
	// UplinkDrops counts what the queues of LimitSite dropped, inside regions too. A run of up to 45
	// segments that TCP sent as one counts once.
	UplinkDrops uint64 `json:"uplink_drops"`

	// The rest shows the test network's own failings. A run in which they are more than a trace
	// of the traffic measured the machine and not the program.

	// Overflow counts packets that the router had no time or room for.
	Overflow uint64 `json:"overflow"`
	// Late counts packets delivered more than LateThreshold after they were due.
	Late    uint64        `json:"late"`
	MaxLate time.Duration `json:"max_late_ns"`
	// RouterCPU is the processor time that the router has used, which includes the receiving half
	// of the kernel's network stack.
	RouterCPU time.Duration `json:"router_cpu_ns"`
}

func (t *Traffic) add(other Traffic) {
	t.Packets += other.Packets
	t.Bytes += other.Bytes
}

func (s *Stats) add(other Stats) {
	s.TCP.add(other.TCP)
	s.UDP.add(other.UDP)
	s.Acknowledgements += other.Acknowledgements
	s.PartFilled += other.PartFilled
	s.Lost += other.Lost
	s.Cut += other.Cut
	s.Overflow += other.Overflow
	s.Late += other.Late
	s.MaxLate = max(s.MaxLate, other.MaxLate)
}
