package datadir

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFormatTakesOnlyAnEmptyIdleDirectory(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	held, err := Lock(dir)
	require.NoError(t, err)
	require.ErrorContains(t, Format(dir), "in use")
	require.NoError(t, held.Close())
	require.NoFileExists(t, filepath.Join(dir, Genesis), "running a node formats nothing")

	require.NoError(t, os.Mkdir(filepath.Join(dir, "lost+found"), 0o700))
	require.NoError(t, Format(dir))
	require.NoError(t, os.Rename(filepath.Join(dir, Genesis), filepath.Join(dir, "store")))
	require.ErrorContains(t, Format(dir), "not empty")
	require.NoFileExists(t, filepath.Join(dir, Genesis))
}

func TestRootFormatsForTheServicesUser(t *testing.T) {
	const service = 4321
	parent := t.TempDir()
	if os.Chown(parent, service, service) != nil {
		t.Skip("needs root")
	}
	require.NoError(t, Format(filepath.Join(parent, "site")))
	info, err := os.Stat(filepath.Join(parent, "site"))
	require.NoError(t, err)
	require.EqualValues(t, service, info.Sys().(*syscall.Stat_t).Uid)
}

// A child that another goroutine has just forked shares every descriptor until it starts its program.
func TestALockEndsAlthoughItsDescriptorHasACopy(t *testing.T) {
	dir := t.TempDir()
	held, err := lock(dir)
	require.NoError(t, err)
	copied, err := syscall.Dup(int(held.Fd()))
	require.NoError(t, err)
	defer syscall.Close(copied)
	require.NoError(t, held.Close())
	require.NoError(t, Format(dir))
}
