package cli_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/launch/launchtest"
)

// runIn runs a command line in a directory, and returns its output and exit code.
func runIn(t *testing.T, dir, line string) (string, int) {
	command := exec.CommandContext(t.Context(), launchtest.Binary(t), strings.Fields(line)...)
	command.Dir = dir
	out, _ := command.CombinedOutput()
	return string(out), command.ProcessState.ExitCode()
}

func newFleet(t *testing.T) (dir string) {
	topology, err := filepath.Abs("../../examples/topology/three-regions.yaml")
	require.NoError(t, err)
	dir = t.TempDir()
	out, err := exec.CommandContext(t.Context(), launchtest.Binary(t), "init", topology, "--dir", filepath.Join(dir, "fleet")).CombinedOutput()
	require.NoError(t, err, "%s", out)
	return dir
}

func TestWrongUsageSaysWhatIsRight(t *testing.T) {
	dir := newFleet(t)
	for line, advice := range map[string]string{
		"get":                    "Usage: kestrel get KEY",
		"search cpu < 50":        "Usage: kestrel search [QUERY]",
		"put a/b v --fence -1":   `--fence takes a whole number of 0 or more, not "-1"`,
		"put a/b -5 --fence 1":   "goes after --",
		"hold a/b --ttl 5":       "--ttl takes a time such as",
		"cert authority replace": "unknown command",
		"completion tcsh":        "unknown command",
		"cert list --dir other":  "kestrel init",
		"cert issue node/paris":  `site "paris" is not in`,
		"cert issue agent/a --out a --lifetime 300000h": "outlast the authority",
		"cert issue agent/a --out fleet/ca":             "authority's own directory",
		"backup missing/file --addr 127.0.0.1:0":        "missing: no such file",
	} {
		out, code := runIn(t, dir, line)
		assert.Equal(t, 2, code, line)
		assert.Contains(t, out, advice, line)
	}
	out, _ := runIn(t, dir, "cert list")
	require.NotContains(t, out, "agent/a")
}

func TestConfigCheckOpensTheFoundingFile(t *testing.T) {
	dir := newFleet(t)
	const check = "config check --config fleet/sites/nyc/node.yaml"
	_, code := runIn(t, dir, check)
	require.Zero(t, code)
	require.NoError(t, os.Truncate(filepath.Join(dir, "fleet/sites/nyc/founding.maps"), 100))
	out, code := runIn(t, dir, check)
	require.Equal(t, 2, code)
	require.Contains(t, out, "founding")
}

func TestCertificatesAreListedAsJSON(t *testing.T) {
	dir := newFleet(t)
	runIn(t, dir, "cert issue controller/c --prefix nyc/ --out c --lifetime 1h")
	runIn(t, dir, "cert revoke controller/c")
	out, code := runIn(t, dir, "cert list --json")
	require.Zero(t, code, out)
	var first map[string]any
	require.NoError(t, json.NewDecoder(strings.NewReader(out)).Decode(&first))
	require.Subset(t, first, map[string]any{"identity": "controller/c", "revoked": true, "prefixes": []any{"nyc/"}})
}
