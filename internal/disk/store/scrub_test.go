package store

import (
	"bytes"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
)

func TestAScrubFindsDamageThatNobodyHasRead(t *testing.T) {
	d := newDisk(t)
	value := make([]byte, bulkBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	d.append(1, 1, 1)
	// Opening reads the first and the last block.
	edge := value[:2*blockBytes]
	d.save(replica.StateWrite{Live: true, Changes: []replica.Change{{Key: "a", Value: edge}, {Key: "m", Value: value}, {Key: "y", Value: edge}}}, 1, "z")
	d.reopen()
	d.scrub(d.tableFiles())

	var damaged int
	tables := d.tableFiles()
	d.close()
	for _, path := range tables {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if len(data) > bulkBytes {
			// Pebble looks for the flipped bit from the block's start, with a checksum of the whole block for each guess.
			require.NoError(t, flip(path, data, bytes.Index(data, value)))
			damaged++
		}
	}
	require.Equal(t, 1, damaged)
	var found error
	d.config.Failed = func(err error) {
		found = err
		runtime.Goexit()
	}
	d.reopen()
	require.NoError(t, found, "opening reads no values")
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		d.scrub(d.tableFiles())
	}()
	<-ended
	require.ErrorIs(t, found, ErrCorrupt)
}
