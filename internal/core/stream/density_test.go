package stream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestACellIsDenseByItsWritesAndNotItsFrames(t *testing.T) {
	command := &wire.Command{}
	for id := range uint64(100) {
		command.Operations = append(command.Operations, &wire.Operation{Id: id + 1})
	}
	var (
		density  Density
		verdicts []bool
	)
	for second, frames := range []int{3, 5, 3, 2, 3} {
		for range frames {
			density.Count(wire.Encode(command))
		}
		density.Count([]byte{0xff})
		density.Tick(time.Duration(second+1) * time.Second)
		verdicts = append(verdicts, density.Dense())
	}
	require.Equal(t, []bool{false, true, true, false, false}, verdicts)
}
