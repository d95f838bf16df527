package launch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Ports come in blocks from below the kernel's ephemeral range, so that no outgoing connection
// takes the port of a node that is down. A launcher claims a block by listening on its first port,
// which keeps other launchers out and lapses when it exits.
const (
	firstPort = 10_000
	lastPort  = 32_700
	blockSize = 50
)

type portRange struct {
	claims map[int]net.Listener
	last   int
}

func (p *portRange) next() (int, error) {
	for {
		p.last++
		if p.claims == nil || p.last%blockSize == 0 {
			if err := p.claimAny(); err != nil {
				return 0, err
			}
		} else if isFree(p.last) {
			return p.last, nil
		}
	}
}

func (p *portRange) claimAny() error {
	for _, block := range rand.Perm((lastPort - firstPort) / blockSize) {
		p.last = firstPort + block*blockSize
		if p.claims[p.last] == nil && p.claim(p.last) == nil {
			return nil
		}
	}
	return errors.New("this machine has too few free ports for so many sites")
}

// claim takes the block that holds a port.
func (p *portRange) claim(port int) error {
	base := port - port%blockSize
	if p.claims[base] != nil {
		return nil
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(loopback, strconv.Itoa(base)))
	if err != nil {
		return fmt.Errorf("ports %d to %d are in use: %w", base, base+blockSize-1, err)
	}
	if p.claims == nil {
		p.claims = map[int]net.Listener{}
	}
	p.claims[base] = listener
	return nil
}

func (p *portRange) release() {
	for _, listener := range p.claims {
		listener.Close()
	}
}

func isFree(port int) bool {
	addr := net.JoinHostPort(loopback, strconv.Itoa(port))
	stream, err := net.Listen("tcp", addr)
	if err != nil {
		return false
	}
	defer stream.Close()
	packets, err := net.ListenPacket("udp", addr)
	return err == nil && packets.Close() == nil
}
