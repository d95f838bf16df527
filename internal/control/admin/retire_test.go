package admin_test

import (
	"bufio"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

func TestALateAttemptOfADrainOrARetirementReversesNothing(t *testing.T) {
	o := start(t, "r0-s0", 2, 2, 3)
	// Its record has no heir, so the retirement goes on asking.
	o.holdAlone("r2-s2")
	retired := make(chan string, 1)
	go func() {
		output, _ := o.Run("admin", "retire-site", "r2-s2", "--wait", "30s")
		retired <- output
	}()
	o.awaitDraining()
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

// waitingFor starts a command, and returns once it has printed a text. The result waits for its end.
func (o *operator) waitingFor(text string, args ...string) func() (output string, exit int) {
	command := o.Command(args...)
	pipe, err := command.StdoutPipe()
	require.NoError(o.T, err)
	command.Stderr = command.Stdout
	require.NoError(o.T, command.Start())
	lines, said := bufio.NewReader(pipe), ""
	for !strings.Contains(said, text) {
		line, err := lines.ReadString('\n')
		require.NoError(o.T, err, said)
		said += line
	}
	return func() (string, int) {
		rest, _ := io.ReadAll(lines)
		_ = command.Wait()
		return said + string(rest), command.ProcessState.ExitCode()
	}
}

// holdAlone has a controller at a site hold a record that has no heir.
func (o *operator) holdAlone(site string) *client.Lease {
	there := launchtest.Operator{Cluster: o.Cluster, T: o.T, At: o.Site(site)}
	lease, err := there.Session(there.Dial(), client.Controller{Name: "alone"}).TryAcquire(o.T.Context(), "r0-s0/alone")
	require.NoError(o.T, err)
	return lease
}

func (o *operator) awaitDraining() {
	require.Eventually(o.T, func() bool {
		controllers, _ := o.Run("controllers")
		return strings.Contains(controllers, "draining")
	}, launchtest.Patience, 100*time.Millisecond)
}

func TestAWaitingDrainEndsWithItsUndoing(t *testing.T) {
	o := start(t, "r0-s0", 2)
	o.holdAlone("r0-s1")
	for _, test := range []struct {
		drain, patience []string
		waits, ends     string
	}{
		{[]string{"drain", "--controller", "alone"}, []string{"--timeout", "30s"}, "", "has been undone"},
		{[]string{"drain", "--site", "r0-s1"}, []string{"--timeout", "30s"}, "", "has been undone"},
		{[]string{"admin", "drain", "r0-s1"}, []string{"--wait", "30s"}, "hold 1 record", "has been put back in service"},
	} {
		end := o.waitingFor(test.waits, slices.Concat(test.drain, test.patience)...)
		o.awaitDraining()
		o.Expect(0, "", append(test.drain, "--undo")...)
		output, exit := end()
		assert.Equal(t, 5, exit, output)
		assert.Contains(t, output, test.ends)
		assert.NotContains(t, o.Expect(0, "alone", "controllers"), "draining", test.drain)
	}
}

func TestTheSitesOfARetiringRegionAreDrainedForGood(t *testing.T) {
	o := start(t, "r0-s0", 2, 2, 2, 1)
	lease := o.holdAlone("r3-s0")
	retired := o.waitingFor("region r3", "admin", "retire-region", "r3")
	o.awaitDraining()
	_, exit := o.Run("admin", "drain", "r3-s0", "--undo")
	require.Contains(t, []int{4, 6}, exit, "refused, or already gone")
	output, exit := retired()
	require.Zero(t, exit, output)

	// A drain that still waits can count the records of a site that is gone.
	watch := &kestrelv1.DrainRequest{Site: "r3-s0", OffDuty: true, Watch: true}
	require.NoError(t, o.Dial().Revoke(t.Context(), lease.Key(), true))
	drained, err := kestrelv1.NewOwnershipClient(o.Dial().Conn()).Drain(t.Context(), watch)
	require.NoError(t, err)
	require.Zero(t, drained.Remaining)
}
