package host

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDurableMarksAreCheckedBeforeTheDataFolderExists(t *testing.T) {
	dir := t.TempDir()
	data := filepath.Join(dir, "not", "formatted")
	require.ErrorContains(t, CheckDurableMarks(dir, data), "on the file system of data_dir")
	require.ErrorContains(t, CheckDurableMarks(filepath.Join(dir, "unmounted"), data), "mount its device")
	require.NoError(t, CheckDurableMarks("/dev", data))
}
