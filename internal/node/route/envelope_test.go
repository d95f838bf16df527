package route

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestAnEnvelopeBuiltAroundItsCommandIsTheSame(t *testing.T) {
	for _, size := range []int{0, 100, 1 << 20} {
		for _, request := range []*wire.Request{{}, {Id: math.MaxUint64, MembersIndex: math.MaxUint64}, {Id: 1, Eager: true}} {
			command := &wire.Command{Operations: []*wire.Operation{{Identity: string(make([]byte, size)), Id: 7}}}
			var room []byte
			request.Command, room = encodeCommand(command)
			want := wire.Encode(&wire.Envelope{Group: math.MaxUint64, Request: request})
			require.Equal(t, want, encodeEnvelope(math.MaxUint64, request, room))
			require.Equal(t, wire.Encode(command), request.Command)
		}
	}
}
