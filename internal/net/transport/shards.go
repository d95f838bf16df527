package transport

import (
	"crypto/subtle"
	"encoding/binary"
	"iter"
	"slices"
)

// A copy of a batch travels as shards of equal size, each in a datagram:
//
//	lane (1) | sender's stamp (8) | number of the first message (8) | messages (2) | bytes (2) | index (1) | part of the frames
//
// The data shards are dealt in turn into groups of up to groupShards. After them comes each group's exclusive or,
// which stands in for any one that is lost. So 12 KB make ten data shards, 0 to 9. Shard 10 covers the even ones, and 11 the odd.
const (
	shardHeaderLen = 22
	shardBytes     = MaxDatagram - shardHeaderLen
	groupShards    = 8
)

// copyHeader says which messages of which connection a copy holds.
type copyHeader struct {
	lane            Lane
	stamp           stamp
	first           uint64
	messages, bytes int
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }

// end is the number of the next batch's first message.
func (h copyHeader) end() uint64 { return h.first + uint64(h.messages) }

func (h copyHeader) dataShards() int { return ceilDiv(h.bytes, shardBytes) }

func (h copyHeader) shardLen() int { return ceilDiv(h.bytes, h.dataShards()) }

// groups is zero for a lone shard, whose parity would be a third copy.
func (h copyHeader) groups() int {
	if h.dataShards() == 1 {
		return 0
	}
	return ceilDiv(h.dataShards(), groupShards)
}

func (h copyHeader) appendTo(data []byte, index int) []byte {
	data = append(data, byte(h.lane))
	data = binary.BigEndian.AppendUint64(data, uint64(h.stamp))
	data = binary.BigEndian.AppendUint64(data, h.first)
	data = binary.BigEndian.AppendUint16(data, uint16(h.messages))
	data = binary.BigEndian.AppendUint16(data, uint16(h.bytes))
	return append(data, byte(index))
}

type shard struct {
	copyHeader
	index int
	data  []byte
}

func parseShard(payload []byte) (s shard, ok bool) {
	if len(payload) < shardHeaderLen {
		return s, false
	}
	s.lane = Lane(payload[0])
	s.stamp = stamp(binary.BigEndian.Uint64(payload[1:]))
	s.first = binary.BigEndian.Uint64(payload[9:])
	s.messages = int(binary.BigEndian.Uint16(payload[17:]))
	s.bytes = int(binary.BigEndian.Uint16(payload[19:]))
	s.index = int(payload[21])
	s.data = payload[shardHeaderLen:]
	if int(s.lane) >= laneCount || s.messages == 0 || s.bytes == 0 || s.bytes > maxCopyBytes {
		return s, false
	}
	return s, s.index < s.dataShards()+s.groups() && len(s.data) == s.shardLen()
}

func framedLen(batch []message) (bytes int) {
	for _, m := range batch {
		bytes += frameHeaderLen + len(m.payload)
	}
	return bytes
}

// cut yields the payloads of a batch's shards. Each is valid until the next.
func (h copyHeader) cut(batch []message) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		size, data, groups := h.shardLen(), h.dataShards(), h.groups()
		all := make([]byte, (data+groups)*size)
		frames := all[:0]
		for _, m := range batch {
			frames = append(appendFrameHeader(frames, m), m.payload...)
		}
		part := func(index int) []byte { return all[index*size:][:size] }
		payload := make([]byte, 0, shardHeaderLen+size)
		for index := range data + groups {
			if index < data && groups > 0 {
				parity := part(data + index%groups)
				subtle.XORBytes(parity, parity, part(index))
			}
			if !yield(append(h.appendTo(payload, index), part(index)...)) {
				return
			}
		}
	}
}

// assembly gathers the shards of one copy.
type assembly struct {
	copyHeader
	shards [][]byte
	// missing counts the data shards that have neither come nor been worked out.
	missing int
}

func newAssembly(h copyHeader) *assembly {
	return &assembly{copyHeader: h, shards: make([][]byte, h.dataShards()+h.groups()), missing: h.dataShards()}
}

func (a *assembly) add(s shard) {
	if s.copyHeader != a.copyHeader || a.missing == 0 || a.shards[s.index] != nil {
		return
	}
	a.shards[s.index] = s.data
	if s.index >= a.dataShards() {
		a.repair(s.index - a.dataShards())
		return
	}
	a.missing--
	if a.groups() > 0 {
		a.repair(s.index % a.groups())
	}
}

// repair works out a group's data shard, if that is all it lacks.
func (a *assembly) repair(group int) {
	parity := a.shards[a.dataShards()+group]
	if parity == nil {
		return
	}
	var present, absent []int
	for index := group; index < a.dataShards(); index += a.groups() {
		if a.shards[index] == nil {
			absent = append(absent, index)
		} else {
			present = append(present, index)
		}
	}
	if len(absent) != 1 {
		return
	}
	for _, index := range present {
		subtle.XORBytes(parity, parity, a.shards[index])
	}
	a.shards[absent[0]] = parity
	a.missing--
}

// frames needs every data shard.
func (a *assembly) frames() []byte { return slices.Concat(a.shards[:a.dataShards()]...)[:a.bytes] }
