package launch

import (
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/config/topology"
)

func TestOnlyTheFirstStartOfACreatedSiteIsNew(t *testing.T) {
	t.Setenv(config.NewSiteVariable, "1")
	var told []bool
	spec := Spec{Dir: t.TempDir(), Binary: "true", Sites: []int{1}, Start: func(_ *Site, cmd *exec.Cmd) error {
		told = append(told, slices.Contains(cmd.Env, config.NewSiteVariable+"=1"))
		return cmd.Start()
	}}
	startTwice := func(cluster *Cluster, err error) {
		require.NoError(t, err)
		require.NoError(t, cluster.Start())
		require.NoError(t, cluster.Sites[0].Restart())
		require.NoError(t, cluster.Close())
	}
	startTwice(Create(spec))
	startTwice(Open(spec))
	origin := spec.Dir
	spec.Dir, spec.Only = t.TempDir(), func(topology.Site) bool { return true }
	startTwice(Join(spec, origin))
	require.Equal(t, []bool{true, false, false, false, false, false}, told)
}
