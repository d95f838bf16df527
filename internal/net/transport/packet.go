package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/net/pki"
	"sync/atomic"
)

// A datagram on the wire:
//
//	version (1) | kind (1) | key ID (8) | counter (8) | name length (1) | sender's name | sealed payload
//
// AES-GCM authenticates all of it. The name only says where to look for the key, or whom to ask for a new one.
const (
	packetVersion = 2
	// releasedPacketVersion is that of 0.3.0 and before.
	releasedPacketVersion = 1

	fixedLen  = 19
	tagLen    = 16
	maxPacket = fixedLen + topology.MaxNameLength + MaxDatagram + tagLen

	secretLen = 32
	// materialLen is what a key takes from a handshake: its secret, then its ID.
	materialLen = secretLen + 8
)

type packet struct {
	kind           Kind
	keyID, counter uint64
	sender         []byte
	header, sealed []byte
}

func parsePacket(data []byte) (p packet, ok bool) {
	if len(data) < fixedLen || len(data) > maxPacket || data[0] != packetVersion {
		return p, false
	}
	end := fixedLen + int(data[fixedLen-1])
	if len(data) < end+tagLen {
		return p, false
	}
	return packet{
		kind:    Kind(data[1]),
		keyID:   binary.BigEndian.Uint64(data[2:]),
		counter: binary.BigEndian.Uint64(data[10:]),
		sender:  data[fixedLen:end],
		header:  data[:end],
		sealed:  data[end:],
	}, true
}

// key protects the datagrams of two sites in both directions. It exists only in the memory of
// the two processes that agreed on it, so no counter is ever used twice and nothing recorded
// before a restart is valid after it. It is not safe for concurrent use.
type key struct {
	id    uint64
	aead  cipher.AEAD
	proof pki.Proof
	// process is the other end's.
	process process
	// named is that of the connection which the key came from.
	named *atomic.Bool
	// dialled says which end this is. It is part of the nonce, so a reflected packet is a forgery.
	dialled bool
	sent    uint64
	seen    replayWindow
	nonce   [12]byte
}

func newKey(material []byte, dialled bool) (*key, error) {
	block, err := aes.NewCipher(material[:secretLen])
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCM(block)
	return &key{id: binary.BigEndian.Uint64(material[secretLen:]), aead: aead, dialled: dialled}, err
}

func (k *key) nonceFor(fromDialler bool, counter uint64) []byte {
	k.nonce[0] = 0
	if fromDialler {
		k.nonce[0] = 1
	}
	binary.BigEndian.PutUint64(k.nonce[4:], counter)
	return k.nonce[:]
}

// seal builds a packet in buffer.
func (k *key) seal(buffer *[maxPacket]byte, sender string, m message) []byte {
	k.sent++
	buffer[0], buffer[1] = packetVersion, byte(m.kind)
	header := binary.BigEndian.AppendUint64(buffer[:2], k.id)
	header = binary.BigEndian.AppendUint64(header, k.sent)
	header = append(append(header, byte(len(sender))), sender...)
	sealed := k.aead.Seal(header[len(header):], k.nonceFor(k.dialled, k.sent), m.payload, header)
	return buffer[:len(header)+len(sealed)]
}

// open returns a new copy of the payload, unless the packet is forged or was opened before.
func (k *key) open(p packet) ([]byte, verdict) {
	payload, err := k.aead.Open(nil, k.nonceFor(!k.dialled, p.counter), p.sealed, p.header)
	if err != nil {
		return nil, forged
	}
	if !k.seen.admit(p.counter) {
		return nil, replayed
	}
	return payload, accepted
}

// verdict is what became of a packet.
type verdict int

const (
	accepted verdict = iota
	malformed
	unknownKey
	forged
	replayed
	otherRelease
	verdictCount
)

// replayWindowLen is how many later packets may overtake one before it counts as replayed.
const replayWindowLen = 1024

// replayWindow remembers which of the most recent counters have arrived.
type replayWindow struct {
	highest uint64
	bits    [replayWindowLen / 64]uint64
}

// admit reports whether a counter is new, and records it.
func (w *replayWindow) admit(counter uint64) bool {
	if counter > w.highest {
		for back := range min(counter-w.highest, replayWindowLen) {
			word, bit := w.slot(counter - back)
			*word &^= bit
		}
		w.highest = counter
	}
	word, bit := w.slot(counter)
	if w.highest-counter >= replayWindowLen || *word&bit != 0 {
		return false
	}
	*word |= bit
	return true
}

func (w *replayWindow) slot(counter uint64) (word *uint64, bit uint64) {
	return &w.bits[counter%replayWindowLen/64], 1 << (counter % 64)
}
