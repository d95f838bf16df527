package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuotesInAValuesFileMakeLabels(t *testing.T) {
	path := filepath.Join(t.TempDir(), "values.yaml")
	require.NoError(t, os.WriteFile(path, []byte("\ufeffversion: \"1.10\"\r\nrack: '012'\r\n\r\ngpus: 2\r\nspare: 1KiB\r\nrow: b4\r\n"), 0o600))
	report, err := readValues("host", path)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"version": "1.10", "rack": "012", "row": "b4"}, report.Labels)
	require.Equal(t, map[string]float64{"gpus": 2, "spare": 1024}, report.Attrs)
}

func TestAValuesFileThatSaysNothingSoundIsAnError(t *testing.T) {
	path := filepath.Join(t.TempDir(), "values.yaml")
	// The first two may be a file that is being written.
	for _, text := range []string{"", "# probing\n", "rack: &a [*a]\n"} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		_, err := readValues("host", path)
		require.Error(t, err, text)
	}
}
