package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const sample = `cluster_id: abc
site: nyc
topology: topology.yaml
data_dir: /var/lib/kestrel/nyc
log_level: warn
tls: {ca: ca.crt, cert: tls.crt, key: tls.key, revoked: ca.crl}
`

func load(t *testing.T, text string) (*Config, string, error) {
	dir := t.TempDir()
	path := filepath.Join(dir, "node.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	c, err := Load(path)
	return c, dir, err
}

func TestLoad(t *testing.T) {
	c, dir, err := load(t, "\ufeff"+strings.ReplaceAll(sample, "\n", "\r\n\r\n"))
	require.NoError(t, err)
	require.Equal(t, filepath.Join(dir, "tls.key"), c.TLS.Key)
	require.Equal(t, "/var/lib/kestrel/nyc", c.DataDir)
	require.Equal(t, filepath.Join(MarkRoot("abc"), "nyc"), c.MarkDir)
	require.Equal(t, slog.LevelWarn, c.LogLevel)
	require.Zero(t, c.Lab, "the default is the safe one")
}

func TestErrorsNameTheCause(t *testing.T) {
	for _, c := range [][3]string{
		{"site: nyc", "", "site: name is missing"},
		{"site: nyc", "site: ../nyc", "must start with a letter"},
		{"key: tls.key, ", "", "tls.key is missing"},
		{"log_level", "loglevel", `line 5: unknown setting "loglevel"`},
		{"warn", "loud", `"loud"`},
		{"warn", "warning", `line 5: log_level is "warning", and should be debug, info, warn or error`},
		{"log_level: warn", "history_size: 1,5GiB", `line 5: history_size: "1,5GiB" is not a size`},
		{"log_level: warn", `voters: "3"`, "should be a whole number, without quotes"},
		{"log_level: warn", "durable_mark_dir:", "line 5: durable_mark_dir is blank"},
		{"log_level: warn", `durable_mark_dir: ""`, "line 5: durable_mark_dir is blank"},
		{"log_level: warn", "history_size: null", "line 5: history_size is blank"},
		{"log_level: warn", "lab: {plain_clients: }", "line 5: plain_clients is blank"},
		{"/var/lib", "~", "data_dir: ~/kestrel/nyc has ~, which Kestrel does not expand"},
		{"/var/lib", "/home/$USER", "has $USER,"},
		{"tls.key", `"${CREDENTIALS}/key"`, "tls.key: ${CREDENTIALS}/key has ${CREDENTIALS},"},
		{"log_level: warn", "durable_mark_dir: /mnt/{{ site }}", "has {{ site }},"},
		{"log_level: warn", "log_level: loud\nlisten: &self {<<: *self}", `"loud"`},
		{"log_level: warn", "version: 3", "this release reads versions 1 and 2"},
		{"log_level: warn", "listen: {addr: 7400}", `listen: "7400": it must be HOST:PORT`},
		{"log_level: warn", `listen: {addr: ":74000"}`, "from 1 to 65535"},
		{"log_level: warn", "mark_dir: /var/lib/kestrel/nyc/marks", "mark_dir is inside data_dir"},
	} {
		_, _, err := load(t, strings.Replace(sample, c[0], c[1], 1))
		require.ErrorContains(t, err, c[2])
	}
}

func TestEmptySectionsAndUnusualPathsPass(t *testing.T) {
	c, dir, err := load(t, strings.Replace(sample, "/var/lib/kestrel/nyc", "./~/50%/a~b$", 1)+"listen:\n  # addr: :7400\nlab:\n")
	require.NoError(t, err)
	require.Equal(t, filepath.Join(dir, "~/50%/a~b$"), c.DataDir)
}
