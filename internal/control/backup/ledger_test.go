package backup_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
)

// fencesOfRestores restores one backup under each generation in turn, always with the ledger from before the first.
func fencesOfRestores(t *testing.T, generations ...string) (fences []client.Fence) {
	original := t.TempDir()
	start(t, 1).Expect(0, "saved", "backup", filepath.Join(original, "backup"))
	for _, generation := range generations {
		next, copied := start(t, 1), t.TempDir()
		require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
		next.Expect(0, "restored", "restore", filepath.Join(copied, "backup"), "--generation", generation)
		fences = append(fences, next.put(next.session(client.Controller{Name: "owner"}), "r0-s0/key", nil).Fence())
	}
	return fences
}

func TestFencesRiseEvenIfAnOldLedgerLetsTheLastGenerationRepeat(t *testing.T) {
	t.Parallel()
	fences := fencesOfRestores(t, "1", "1")
	require.Greater(t, fences[1], fences[0])
}

func TestALedgerThatLacksTwoRestoresStillLetsFencesFall(t *testing.T) {
	t.Parallel()
	fences := fencesOfRestores(t, "2", "1")
	require.Less(t, fences[1], fences[0])
}
