package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestOnlyAFreezeIsABarrier(t *testing.T) {
	freeze := wire.Encode(&wire.Command{Operations: []*wire.Operation{{Kind: &wire.Operation_Move{Move: &wire.MoveStep{Step: wire.MoveStep_FREEZE}}}}})
	for number := range wire.MoveStep_Step_name {
		step := wire.MoveStep_Step(number)
		command := &wire.Command{KeepAll: true, Operations: []*wire.Operation{
			write(&wire.Mutation{Key: "a/1", Value: freeze}),
			{Id: 1, Kind: &wire.Operation_Move{Move: &wire.MoveStep{Step: step, Home: "a", Epoch: 1}}},
			write(&wire.Mutation{Key: "a/2"}),
		}}
		require.Equal(t, step == wire.MoveStep_FREEZE, New().IsBarrier(wire.Encode(command)), step)
	}
}
