package virtual

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"

	"github.com/gammazero/deque"

	"example.com/kestrel/internal/lab/testnet"
	"example.com/kestrel/internal/net/socket"
)

// mostUnreadDatagrams is about what fits in a node's buffer in the kernel.
const mostUnreadDatagrams = 8192

type datagram struct {
	data []byte
	from netip.Addr
}

// packets is a UDP socket.
type packets struct {
	owner
	network *Network
	addr    netip.AddrPort
	changed *sync.Cond
	unread  deque.Deque[datagram]
	drops   uint32
	closed  bool
}

// ListenPackets binds a UDP port, or with port zero a free one.
func (n *Network) ListenPackets(addr netip.AddrPort) (socket.Packets, uint16, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if addr.Port() == 0 {
		addr = n.freePort(addr.Addr())
	}
	if n.sockets[addr] != nil {
		return nil, 0, &net.OpError{Op: "listen", Err: syscall.EADDRINUSE}
	}
	p := &packets{network: n, addr: addr, changed: sync.NewCond(&n.mu)}
	p.adopt(current(), p)
	n.sockets[addr] = p
	return p, addr.Port(), nil
}

func (p *packets) Send(packet []byte, to netip.AddrPort) bool {
	n, sent := p.network, datagram{slices.Clone(packet), p.addr.Addr()}
	n.mu.Lock()
	defer n.mu.Unlock()
	if p.closed {
		return false
	}
	n.carry(sent.from, to.Addr(), testnet.UDP, len(packet), func() {
		switch target := n.sockets[to]; {
		case target == nil:
		case target.unread.Len() == mostUnreadDatagrams:
			target.drops++
		default:
			target.unread.PushBack(sent)
			target.changed.Broadcast()
		}
	})
	return true
}

func (p *packets) Receive(buffer []byte) (int, netip.Addr, error) {
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	for p.unread.Len() == 0 && !p.closed {
		p.changed.Wait()
	}
	if p.closed {
		return 0, netip.Addr{}, net.ErrClosed
	}
	next := p.unread.PopFront()
	return copy(buffer, next.data), next.from, nil
}

func (p *packets) Backlog() (unread bool, drops uint32) {
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	return p.unread.Len() > 0, p.drops
}

func (p *packets) Close() error {
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	if !p.closed {
		delete(p.network.sockets, p.addr)
		p.release()
		p.closed = true
		p.changed.Broadcast()
	}
	return nil
}
