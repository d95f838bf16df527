package sidecar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

// separable finds sites whose loss stops one home's cell and not another's. It spares the first site.
func separable(t *testing.T, cluster *launch.Cluster, c *client.Client) (stopped, spared string, sites []string) {
	voters := map[string][]string{}
	for _, site := range cluster.Sites {
		at, err := c.Locate(t.Context(), site.Name+"/key")
		require.NoError(t, err)
		voters[site.Name] = at.Voters
	}
	spared = cluster.Sites[0].Name
	for _, site := range cluster.Sites {
		own := slices.DeleteFunc(slices.Clone(voters[site.Name]), func(voter string) bool { return voter == spared })
		apart := slices.DeleteFunc(slices.Clone(own), func(voter string) bool { return slices.Contains(voters[spared], voter) })
		if majority := len(voters[site.Name])/2 + 1; len(apart) >= majority {
			return site.Name, spared, apart[:majority]
		}
	}
	t.Fatalf("all cells share their voters: %v", voters)
	return "", "", nil
}

func TestAStoppedCellDoesNotHoldTheDeadlineBack(t *testing.T) {
	cluster := launchtest.Start(t, launch.Spec{Sites: []int{2, 2, 2, 2, 2}})
	c := (&launchtest.Operator{Cluster: cluster, T: t, At: cluster.Sites[0]}).Dial()
	stopped, spared, sites := separable(t, cluster, c)
	socket, _ := serve(t, c)
	p := connect(t, socket).open(object{"name": "both", "ttl_ms": 5000})
	p.take("acquire", object{"key": stopped + "/key"})
	p.take("acquire", object{"key": spared + "/key"})
	for _, site := range sites {
		cluster.Site(site).Kill()
	}
	require.Equal(t, stopped+"/key", p.event("doubt").Key)
	doubtedUs := p.clockUs()
	require.Eventually(t, func() bool { return p.untilUs.Load() > doubtedUs+5e6 }, patience, 10*time.Millisecond)
}
