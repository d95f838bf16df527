package record

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStallsThatOverlapCountOnce(t *testing.T) {
	dir := t.TempDir()
	log, err := Create(dir, "a")
	require.NoError(t, err)
	defer log.Close()
	for _, e := range []Entry{{Kind: Stall, Call: 1, Return: 6}, {Kind: Stall, Call: 2, Return: 4}, {Kind: Put, Value: "stall", Call: 6, Return: 8}, {Kind: Stall, Call: 8, Return: 11}} {
		log.Add(&e)
	}
	stalls, err := LoadStalls(dir)
	require.NoError(t, err)
	require.EqualValues(t, 5, stalls.Within(2, 9))
	require.EqualValues(t, 6, stalls.LastEnd(4))
}
