package acceptance

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

func TestANodeWhoseDiskFailsSaysWhy(t *testing.T) {
	t.Parallel()
	cluster := launchtest.Start(t, launch.Spec{Sites: []int{1}})
	site := cluster.Sites[0]
	u := user{t, cluster, site.Name + "/doomed"}
	site.Kill()
	node := u.start(site.Argv[0], site.Argv[1:]...)
	_, fence := u.hold(0, "--wait")
	require.NoError(t, unix.Prlimit(node.command.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	u.kestrel(0, "put", u.key, "value", "--fence", fence)
	require.Contains(t, node.exits(1).stderr.String(), "a replica cannot go on")
}
