package chaos

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/audit/record"
	"example.com/kestrel/internal/lab/launch"
)

// fakeNode starts a script in place of a node, and returns what lists the rules that the run has seen broken.
func fakeNode(t *testing.T, script string) (r *run, site *launch.Site, broken func() []string) {
	t.Parallel()
	dir := t.TempDir()
	log, err := record.Create(dir, "runner")
	require.NoError(t, err)
	cluster, err := launch.Create(launch.Spec{Dir: filepath.Join(dir, "cluster"), Sites: []int{1}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	site = cluster.Sites[0]
	site.Argv = []string{"sh", "-c", script, site.DataDir}
	require.NoError(t, os.WriteFile(filepath.Join(site.DataDir, "state"), []byte("foreign"), 0o600))
	return &run{ctx: t.Context(), log: log}, site, func() (rules []string) {
		history, err := record.Load(dir)
		require.NoError(t, err)
		for _, e := range history {
			rules = append(rules, e.Detail)
		}
		return rules
	}
}

func TestPlantedAnswersToAForeignDiskAreNoticed(t *testing.T) {
	const reason = `echo "the disk is not this node's"`
	for name, node := range map[string]struct {
		script string
		wait   time.Duration
		broken []string
	}{
		"it refuses":          {reason, time.Minute, nil},
		"it runs on":          {reason + "; exec sleep 60", 0, []string{"refuses-foreign"}},
		"it gives no reason":  {"echo panic", time.Minute, []string{"refuses-foreign"}},
		"it deletes the data": {`rm "$0/state"; ` + reason, time.Minute, []string{"refuses-foreign"}},
	} {
		t.Run(name, func(t *testing.T) {
			r, site, broken := fakeNode(t, node.script)
			before := r.digests(site.DataDir)
			require.NoError(t, site.Start())
			r.demandRefusal(site, before, time.Now().Add(node.wait))
			require.Equal(t, node.broken, broken())
		})
	}
}

func TestASiteThatGivesNoLeaseIsNoticed(t *testing.T) {
	r, site, broken := fakeNode(t, "exec sleep 60")
	require.NoError(t, site.Start())
	r.keepLease(site)
	require.Equal(t, []string{"rejoins"}, broken())
}
