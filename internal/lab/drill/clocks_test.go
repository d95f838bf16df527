package drill

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/check"
)

// steppingNow goes into time.Now. A process's wall clock falls back by about an hour when it is 3 s
// old, and leaps ten hours ahead at 100 s. Processes that start in different seconds step differently.
const steppingNow = `
	if age := mono / 1e9; age >= 100 {
		sec += 10*3600 + startNano/1e9%30
	} else if age >= 3 {
		sec -= 3600 + startNano/1e9%30
	}
`

// buildWithSteppingClock builds the command against a changed package time, so that every library
// sees the steps. Linux has no namespace for the wall clock.
func buildWithSteppingClock(t *testing.T) string {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	dir, original := t.TempDir(), filepath.Join(strings.TrimSpace(string(root)), "src", "time", "time.go")
	source, err := os.ReadFile(original)
	require.NoError(t, err)
	const anchor = "\tmono -= startNano\n"
	require.Contains(t, string(source), anchor)
	changed, overlay, binary := filepath.Join(dir, "time.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "kestrel")
	require.NoError(t, os.WriteFile(changed, []byte(strings.Replace(string(source), anchor, anchor+steppingNow, 1)), 0o600))
	replacements, err := json.Marshal(map[string]any{"Replace": map[string]string{original: changed}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlay, replacements, 0o600))
	out, err := exec.Command("go", "build", "-overlay", overlay, "-o", binary, "example.com/kestrel/cmd/kestrel").CombinedOutput()
	require.NoError(t, err, "%s", out)
	return binary
}

// The calm outlasts the 90 s in which a server that pinged by the wall clock would drop its clients.
func TestWallClocksStep(t *testing.T) {
	if !*all {
		t.Skip("needs -drills.all")
	}
	// The build takes every core, so it comes before the drills.
	binary := buildWithSteppingClock(t)
	t.Parallel()
	scenario := Scenario{
		Tune:   clockScenarios[0].Tune,
		Demand: func(s *check.Summary) error { return errors.Join(someFailover(s), noWriteFails(s)) },
		Play: func(d *Drill) {
			victim := d.firstLeader()
			fault := d.begin(check.Fault{Name: "a controller freezes", Silenced: victim})
			d.pauseControllers(victim)
			fault.awaitFailover()
			d.resumeControllers(victim)
			fault.end()
		},
		Victims: (*layout).firstLeader,
	}
	o := scenario.Defaults()
	o.Binary, o.Progress, o.Calm = binary, t.Logf, 105*time.Second
	result, err := runInTurn(t, scenario, o)
	require.NoError(t, err)
	var text strings.Builder
	require.NoError(t, result.Print(&text))
	require.True(t, result.Passed, "\n%s", &text)
	t.Logf("\n%s", &text)
}
