package cli

import (
	"os"
	"path/filepath"
	"testing"
	"time"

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

func TestAFileWithNoValuesCountsUnlessItMayBeBeingWritten(t *testing.T) {
	f := &valuesFile{id: "host", path: filepath.Join(t.TempDir(), "values.yaml")}
	for _, step := range []struct {
		text    string
		renamed bool
		age     time.Duration
		want    error
	}{
		{"", false, 0, errUnsettled},
		{"", false, time.Minute, nil},
		{"gpus: 0", false, 0, nil},
		{"", false, time.Minute, errUnsettled},
		{"# probing", false, 0, errUnsettled},
		{"# gpus: 0", false, time.Minute, nil},
		{"\ufeff# gpus: 0\r\n\r\n", true, 0, nil},
	} {
		path := f.path + map[bool]string{true: ".new"}[step.renamed]
		require.NoError(t, os.WriteFile(path, []byte(step.text), 0o600))
		require.NoError(t, os.Rename(path, f.path))
		require.NoError(t, os.Chtimes(f.path, time.Time{}, time.Now().Add(-step.age)))
		for range 2 {
			_, err := f.read()
			require.ErrorIs(t, err, step.want, "%+v", step)
		}
	}
}

func TestAFileWithNoValuesCountsOnceAnotherSuchHasReplacedIt(t *testing.T) {
	for _, text := range []string{"", "# no alarms\n"} {
		f := &valuesFile{id: "host", path: filepath.Join(t.TempDir(), "values.yaml")}
		replace := func() error {
			require.NoError(t, os.WriteFile(f.path+".new", []byte(text), 0o600))
			require.NoError(t, os.Rename(f.path+".new", f.path))
			_, err := f.read()
			return err
		}
		require.ErrorIs(t, replace(), errUnsettled)
		// This one was only being written.
		require.NoError(t, os.WriteFile(f.path, []byte("gpus: 0"), 0o600))
		require.ErrorIs(t, replace(), errUnsettled)
		require.NoError(t, replace())
		require.NoError(t, replace())
	}
}

func TestALabelMayBeNamedLikeACapacity(t *testing.T) {
	report, err := parseReport("host", []string{"uplink_capacity=10Gbps", "cores_capacity=8"}, nil)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"uplink_capacity": "10Gbps"}, report.Labels)
	_, err = parseReport("host", []string{"cache_capacity=128Gi"}, nil)
	require.ErrorContains(t, err, "write 128GiB")
}

func TestTextStaysTextAndWhatIsAmbiguousIsRefused(t *testing.T) {
	report, err := parseReport("host", []string{"zone=1b", "sim=89990000111222333442", "reserve_in=42", "net=5G", "spare=1B", "cache=2kb", "disk_total=90071992547409930"}, nil)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"zone": "1b", "sim": "89990000111222333442", "reserve_in": "42", "net": "5G"}, report.Labels)
	require.Len(t, report.Attrs, 3)
	for pair, want := range map[string]string{"cache=128Gi": "write 128GiB", "ram_capacity=128G": "not a number", "sim=8999000011122233344": "more digits"} {
		_, err := parseReport("host", []string{pair}, nil)
		require.ErrorContains(t, err, want)
		_, err = parseReport("host", nil, []string{pair})
		require.NoError(t, err)
	}
}
