package transport

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// maxWaitingDatagrams is how many datagrams wait for a key. A newer one pushes out the oldest.
const maxWaitingDatagrams = 16

var packetPool = sync.Pool{New: func() any { return new([maxPacket]byte) }}

func (t *Transport) sendDatagram(p *peer, m message) bool {
	advertised := t.address(p.name)
	if advertised == "" {
		return false
	}
	l := &p.links[LaneDatagram]
	l.mu.Lock()
	defer l.mu.Unlock()
	if k := p.keys.sending; k != nil {
		if k.sent >= rekeyAfter || advertised != p.keys.target.advertised {
			p.keys.stale = true
			l.advance()
		}
		return l.emit(m)
	}
	if len(l.waiting) == maxWaitingDatagrams {
		l.release(l.waiting[:1])
		l.waiting = slices.Delete(l.waiting, 0, 1)
	}
	held := l.push(m)
	l.advance()
	return held
}

// emit seals and sends one datagram. The caller holds the lock, and there is a sending key.
func (l *link) emit(m message) bool {
	to := &l.peer.keys.target
	to.used = true
	return l.emitFrom(cmp.Or(to.from, l.transport.socket), m)
}

func (l *link) emitFrom(from *port, m message) bool {
	buffer := packetPool.Get().(*[maxPacket]byte)
	defer packetPool.Put(buffer)
	ks := &l.peer.keys
	return from.Send(ks.sending.seal(buffer, l.transport.options.Site, m), ks.target.addr)
}

func (t *Transport) datagramLoop() {
	// One byte more shows a packet that is too long.
	buffer := make([]byte, maxPacket+1)
	for {
		n, from, err := t.socket.Receive(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			t.verdicts[t.receiveDatagram(buffer[:n], from)].Add(1)
		}
	}
}

func (t *Transport) receiveDatagram(data []byte, from netip.Addr) verdict {
	if len(data) >= fixedLen+tagLen && data[0] == releasedPacketVersion {
		t.warn("refused a datagram", "remote", from.String(), "error", errOtherRelease)
		return otherRelease
	}
	packet, ok := parsePacket(data)
	if !ok {
		return malformed
	}
	p := t.findPeer(string(packet.sender))
	if p == nil {
		return unknownKey
	}
	payload, verdict := p.links[LaneDatagram].open(packet, from)
	switch {
	case verdict != accepted:
	case packet.kind == kindCopy:
		t.traffic(LaneDatagram, kindCopy).received.add(len(payload))
		t.receiveShard(p, payload)
	case packet.kind == kindProbe:
		t.traffic(LaneDatagram, kindProbe).received.add(len(payload))
		p.links[LaneDatagram].echo(payload)
	case packet.kind == kindEcho:
		t.traffic(LaneDatagram, kindEcho).received.add(len(payload))
		p.links[LaneDatagram].hearEcho(payload)
	default:
		t.deliver(p.name, LaneDatagram, message{kind: packet.kind, payload: payload})
	}
	return verdict
}

func (l *link) open(packet packet, from netip.Addr) ([]byte, verdict) {
	l.mu.Lock()
	defer l.mu.Unlock()
	ks := &l.peer.keys
	if k := ks.find(packet.keyID); k != nil {
		payload, verdict := k.open(packet)
		if verdict != accepted {
			return nil, verdict
		}
		// A replaced machine echoes too, and that must not put off the look-up of its site's name.
		if packet.kind != kindEcho {
			ks.target.hear(from)
		}
		if l.peer.processes.contests(k.process) {
			l.rekey()
		}
		return payload, verdict
	}
	// This node has probably restarted, and the sender cannot know. Anyone could have sent the
	// packet, so it earns only a handshake with the real site, and rarely if there are keys already.
	if len(ks.known) == 0 || !l.busy && time.Since(ks.installed) > settleTime && l.transport.rekeys.Allow() {
		ks.stale = true
		l.advance()
	}
	return nil, unknownKey
}
