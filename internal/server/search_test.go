package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/shared/sleep"
)

func TestANodeOnAFormattedDiskWaitsForItsEarlierHosts(t *testing.T) {
	t.Parallel()
	cluster := launchtest.Start(t, launch.Spec{Sites: []int{3}})
	site := cluster.Sites[2]
	reporter, err := client.Dial([]string{site.Addr})
	require.NoError(t, err)
	defer reporter.Close()
	asker, err := client.Dial([]string{cluster.Sites[0].Addr})
	require.NoError(t, err)
	defer asker.Close()
	require.Eventually(t, func() bool {
		if reporter.Report(t.Context(), client.HostReport{ID: "host"}) != nil {
			return false
		}
		answer, err := asker.Search(t.Context(), client.Query{})
		return err == nil && !answer.Incomplete && answer.Count == 1
	}, time.Minute, client.ReportInterval)

	require.NoError(t, site.Wipe())
	require.NoError(t, datadir.Format(site.DataDir))
	started := time.Now()
	require.NoError(t, site.Start())
	// The host's reports may be held up on their way for all this time.
	for sleep.For(t.Context(), 200*time.Millisecond) {
		answer, err := asker.Search(t.Context(), client.Query{})
		if time.Since(started) > gossip.SilenceLimit/2 {
			break
		}
		require.NoError(t, err)
		require.True(t, answer.Incomplete || answer.Count == 1, "an unflagged answer lacks the host")
	}
}
