package host

import (
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/shared/buffers"
	"example.com/kestrel/internal/wire"
)

// Messages from this size up are encoded in buffers that are used again. In a burst, fresh memory costs
// more in page faults and collection than the copy into it does.
const pooledBytes = 16 << 10

var lanes = [...]transport.Lane{
	replica.PathDatagram: transport.LaneDatagram,
	replica.PathLog:      transport.LaneLog,
	replica.PathBurst:    transport.LaneSpare,
	replica.PathRequest:  transport.LaneRequest,
	replica.PathBulk:     transport.LaneBulk,
}

// sender puts the cores' messages on the transport. The cores repeat whatever it drops.
type sender struct{ host *Host }

type encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

func (s sender) send(to string, lane transport.Lane, kind transport.Kind, message encodable) int {
	size := message.SizeVT()
	if size < pooledBytes {
		s.host.Network.Send(to, lane, kind, wire.EncodeInto(make([]byte, size), message))
		return size
	}
	payload := buffers.Pool{}.Get(size)
	wire.EncodeInto(*payload, message)
	s.host.Network.SendPooled(to, lane, kind, payload)
	return size
}

func (s sender) Send(to string, path replica.Path, envelope *wire.Envelope) {
	s.send(to, lanes[path], transport.KindGroup, envelope)
}

func (s sender) Reply(to string, path replica.Path, reply *wire.Reply) {
	s.send(to, lanes[path], transport.KindReply, reply)
}

func (s sender) Warm(to string, bytes int) { s.host.Network.Warm(to, transport.LaneLog, bytes) }

func (s sender) Backlog(to string, path replica.Path) int {
	bytes := s.host.Network.Queued(to, lanes[path])
	if path == replica.PathLog {
		bytes += s.Backlog(to, replica.PathBurst)
	}
	return bytes
}

func (s sender) ToVoter(site string, envelope *wire.Envelope) {
	s.host.metrics.countRenewal(s.send(site, transport.LaneDatagram, transport.KindGroup, envelope))
}

func (s sender) ToNode(site string, message *wire.RenewalMessage) {
	s.host.metrics.countRenewal(s.send(site, transport.LaneDatagram, transport.KindRenewal, message))
}
