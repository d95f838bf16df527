package admin_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

func TestALateAttemptOfADrainOrARetirementReversesNothing(t *testing.T) {
	o := start(t, "r0-s0", 2, 2, 3)
	there := launchtest.Operator{Cluster: o.Cluster, T: t, At: o.Site("r2-s2")}
	// Its record has no heir, so the retirement goes on asking.
	_, err := there.Session(there.Dial(), client.Controller{Name: "alone"}).TryAcquire(t.Context(), "r0-s0/alone")
	require.NoError(t, err)
	retired := make(chan string, 1)
	go func() {
		output, _ := o.Run("admin", "retire-site", "r2-s2", "--wait", "30s")
		retired <- output
	}()
	require.Eventually(t, func() bool {
		controllers, _ := o.Run("controllers")
		return strings.Contains(controllers, "draining")
	}, launchtest.Patience, 100*time.Millisecond)
	o.Expect(0, "may hold replicas", "admin", "drain", "r2-s2", "--undo")
	require.Contains(t, <-retired, "site r2-s2 has been put back in service")

	// The second round finds all as the first did.
	admin := kestrelv1.NewAdminClient(o.Dial().Conn())
	reversed := func(progress *kestrelv1.Progress, err error) {
		t.Helper()
		require.NoError(t, err)
		require.True(t, progress.Reversed && !progress.Done, progress)
	}
	for range 2 {
		reversed(admin.DrainSite(t.Context(), &kestrelv1.DrainSiteRequest{Site: "r2-s2", Watch: true}))
		reversed(admin.RetireSite(t.Context(), &kestrelv1.RetireSiteRequest{Site: "r2-s2", Watch: true}))
		reversed(admin.RetireRegion(t.Context(), &kestrelv1.RetireRegionRequest{Region: "r2", Force: true, Watch: true}))
	}
}
