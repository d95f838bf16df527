package route

import (
	"encoding/binary"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// headBytes is the most that an envelope has before its command: three numbers and two lengths.
const headBytes = 5 * (1 + binary.MaxVarintLen64)

// encodeCommand encodes a command at the end of room, which can then become its first envelope.
func encodeCommand(command *wire.Command) (encoded, room []byte) {
	room = make([]byte, headBytes+command.SizeVT())
	_, _ = command.MarshalToSizedBufferVT(room) // Generated encoders do not fail.
	return room[headBytes:], room
}

// encodeEnvelope puts a request in an envelope. If room is set, it ends with the request's command
// and nobody has been sent it. The command then stays where it is, unless another field follows it.
func encodeEnvelope(to group.ID, request *wire.Request, room []byte) []byte {
	envelope := wire.Envelope{Group: uint64(to), Request: request}
	bare := wire.Request{Id: request.Id, MembersIndex: request.MembersIndex, Command: request.Command}
	if room == nil || bare.SizeVT() != request.SizeVT() {
		room = make([]byte, envelope.SizeVT())
	}
	size, _ := envelope.MarshalToSizedBufferVT(room)
	return room[len(room)-size:]
}
