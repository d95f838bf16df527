package stream

import (
	"google.golang.org/protobuf/encoding/protowire"

	"example.com/kestrel/internal/wire"
)

// A frame's values are encoded once, in memory that the network uses again. A burst puts the collection off,
// so any other memory would be fresh pages, which cost more than the encoding does.

// The numbers of Envelope.request, Envelope.frame_copy and Request.command.
const (
	requestField = 4
	copyField    = 150
	commandField = 3
)

// postFrame sends a request with a command to a stream's leader, and returns its size. False means that the network would not take it.
// Copies follow only a frame that has left, so no two commands are ever copied under one sequence number.
func (c *Caller) postFrame(g *groupState, request *wire.Request, command *wire.Command) (size int, sent bool) {
	s, commandBytes := &g.stream, command.SizeVT()
	requestBytes := request.SizeVT() + protowire.SizeTag(commandField) + protowire.SizeBytes(commandBytes)
	envelope, encoded := c.beginEnvelope(g, requestField, requestBytes)
	out := appendMessage(encoded[:0], request, request.SizeVT())
	out = protowire.AppendVarint(protowire.AppendTag(out, commandField, protowire.BytesType), uint64(commandBytes))
	appendMessage(out, command, commandBytes)
	size = len(*envelope)
	if s.via != "" {
		return size, c.post(s.to.site, s.via, false, *envelope)
	}
	// The envelope cannot be read once the network has it.
	copies := make([]*[]byte, len(request.CopiedTo))
	for i := range copies {
		var room []byte
		copies[i], room = c.beginEnvelope(g, copyField, requestBytes)
		copy(room, encoded)
	}
	if !c.Network.FrameToReplica(s.to.site, envelope) {
		return size, false
	}
	for i, site := range request.CopiedTo {
		c.Network.FrameToReplica(site, copies[i])
	}
	return size, true
}

// beginEnvelope encodes a group's envelope up to a field of some size, and also returns the room for that.
func (c *Caller) beginEnvelope(g *groupState, field protowire.Number, size int) (envelope *[]byte, room []byte) {
	head := wire.Envelope{Group: uint64(g.id)}
	envelope = c.Network.Buffer(head.SizeVT() + protowire.SizeTag(field) + protowire.SizeBytes(size))
	out := appendMessage((*envelope)[:0], &head, head.SizeVT())
	out = protowire.AppendVarint(protowire.AppendTag(out, field, protowire.BytesType), uint64(size))
	return envelope, (*envelope)[len(out):]
}

func appendMessage(out []byte, message interface{ MarshalToSizedBufferVT([]byte) (int, error) }, size int) []byte {
	out = out[:len(out)+size]
	_, _ = message.MarshalToSizedBufferVT(out[len(out)-size:]) // Generated encoders do not fail.
	return out
}
