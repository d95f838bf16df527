package wal

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Three bytes are to any disk what a block is to one with larger sectors.
func TestAWriteThatIsTooSmallForTheSectorsIsMadeAllTheSame(t *testing.T) {
	path := filepath.Join(t.TempDir(), "segment")
	file, err := openSynced(path, os.O_CREATE)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, writeSynced(file, []byte("abc"), 0))
	written, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "abc", string(written))
}
