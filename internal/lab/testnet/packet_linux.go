package testnet

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"
)

// Offsets in the virtio_net_hdr that the TUN device puts before each IP packet.
const (
	virtioGSOType = 1
	virtioGSOSize = 4
	virtioLength  = 10
)

// Offsets in the IPv4 and TCP headers.
const (
	ipTotalLength = 2
	ipProtocol    = 9
	ipChecksum    = 10
	ipSource      = 12
	ipDestination = 16
	ipMinLength   = 20

	tcpSequence   = 4
	tcpDataOffset = 12
	tcpFlags      = 13
	tcpFIN        = 0x01
	tcpPSH        = 0x08
)

const maxFrame = virtioLength + 1<<16

// frame is what one read of the device returns: one IP packet, or a run of TCP segments under one
// header, which a network card would cut up.
type frame []byte

func (f frame) ip() []byte              { return f[virtioLength:] }
func (f frame) isIPv4() bool            { return len(f) >= virtioLength+ipMinLength && f.ip()[0]>>4 == 4 }
func (f frame) isTCP() bool             { return f.ip()[ipProtocol] == unix.IPPROTO_TCP }
func (f frame) isUDP() bool             { return f.ip()[ipProtocol] == unix.IPPROTO_UDP }
func (f frame) destination() netip.Addr { return netip.AddrFrom4([4]byte(f.ip()[ipDestination:])) }
func (f frame) source() netip.Addr      { return netip.AddrFrom4([4]byte(f.ip()[ipSource:])) }
func (f frame) ipHeaderLength() int     { return int(f.ip()[0]&0x0f) * 4 }
func (f frame) tcp() []byte             { return f.ip()[f.ipHeaderLength():] }
func (f frame) segmentSize() int        { return int(binary.NativeEndian.Uint16(f[virtioGSOSize:])) }

func (f frame) tcpHeadersLength() int { return f.ipHeaderLength() + int(f.tcp()[tcpDataOffset]>>4)*4 }

// flow hashes the addresses and ports of a TCP frame.
func (f frame) flow() uint64 {
	const golden = 0x9e3779b97f4a7c15
	addresses, ports := binary.BigEndian.Uint64(f.ip()[ipSource:]), binary.BigEndian.Uint32(f.tcp())
	return (addresses*golden ^ uint64(ports)) * golden >> 32
}

// onWire is the size of the frame once it is cut into packets.
func (f frame) onWire() Traffic {
	if f[virtioGSOType] == unix.VIRTIO_NET_HDR_GSO_NONE {
		return Traffic{Packets: 1, Bytes: uint64(len(f.ip()))}
	}
	headers := f.tcpHeadersLength()
	payload := len(f.ip()) - headers
	packets := (payload + f.segmentSize() - 1) / f.segmentSize()
	return Traffic{Packets: uint64(packets), Bytes: uint64(payload + packets*headers)}
}

// copySegments builds in buffer a frame of the segments from first up to end. The TCP checksum is
// left alone: the frame says that it is yet to be computed, so the receiver does not check it.
func (f frame) copySegments(buffer []byte, first, end int) frame {
	headers := virtioLength + f.tcpHeadersLength()
	payload := f[headers:]
	from, to := first*f.segmentSize(), min(end*f.segmentSize(), len(payload))
	part := frame(append(append(buffer[:0], f[:headers]...), payload[from:to]...))
	if end-first == 1 {
		part[virtioGSOType] = unix.VIRTIO_NET_HDR_GSO_NONE
	}

	tcp := part.tcp()
	binary.BigEndian.PutUint32(tcp[tcpSequence:], binary.BigEndian.Uint32(tcp[tcpSequence:])+uint32(from))
	if to < len(payload) {
		tcp[tcpFlags] &^= tcpFIN | tcpPSH
	}

	ip := part.ip()
	binary.BigEndian.PutUint16(ip[ipTotalLength:], uint16(len(ip)))
	binary.BigEndian.PutUint16(ip[ipChecksum:], 0)
	binary.BigEndian.PutUint16(ip[ipChecksum:], checksum(ip[:part.ipHeaderLength()]))
	return part
}

func checksum(header []byte) uint16 {
	var sum uint32
	for i := 0; i < len(header); i += 2 {
		sum += uint32(binary.BigEndian.Uint16(header[i:]))
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return ^uint16(sum)
}
