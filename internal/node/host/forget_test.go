package host

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/group"
)

func TestForgettingACellAgainKeepsEveryCopy(t *testing.T) {
	h, cell := &Host{Config: Config{DataDir: t.TempDir()}}, group.ID(1<<16|1)
	dir, suffixes := h.replicaDir(cell), []string{".retired", ".2.retired", ".3.retired"}
	for _, suffix := range suffixes {
		require.NoError(t, os.MkdirAll(dir, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(dir, "log"+suffix), nil, 0o600))
		forgotten, err := Forget(h.DataDir, []string{"cell-1-1"})
		require.NoError(t, err)
		require.Equal(t, []string{"cell-1-1"}, forgotten)
	}
	for _, suffix := range suffixes {
		require.FileExists(t, filepath.Join(dir+suffix, "log"+suffix))
	}
	groups, err := h.savedGroups()
	require.NoError(t, err)
	require.Empty(t, groups)
}
