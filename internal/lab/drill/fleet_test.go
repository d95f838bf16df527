package drill

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/lab/testnet"
)

// rehearsal is a fleet whose machines are addresses of the test network, two in each region.
type rehearsal struct {
	*testing.T
	dir      string
	machines []*exec.Cmd
	verdict  strings.Builder
}

type rehearsed struct {
	Passed   bool
	Moved    int `json:"records_moved"`
	Problems []string
	Failback struct{ Count int } `json:"failback_ms"`
	Storm    struct{ Count int } `json:"storm_ms"`
	Rest     *Rest
	Fleet    struct {
		Absent []string
		Calm   MachinesUse
		Time   struct{ Machines []Split }
	}
}

func rehearse(t *testing.T, absent string, args ...string) *rehearsal {
	if !testnet.Available() {
		unavailable(t, testnet.ErrUnavailable)
	}
	t.Parallel()
	awaitCores(t, heavyCores)
	const regions, perRegion = 3, 2
	network, err := testnet.NewSmall(testnet.Reference(regions))
	require.NoError(t, err)
	t.Cleanup(network.Close)
	r := &rehearsal{T: t, dir: t.TempDir()}
	// With fewer hosts a region has none with a GPU, and rightly refuses a query for one as misspelt.
	args = append(strings.Fields("drill fleet --json --sites 2 --records 600 --writes 100 --hosts 750 --queries 10 --warmup 1s --rest-limit 0 --calm 1s --recovery 3s"), args...)
	for region := range regions {
		args = append(args, "--region", fmt.Sprintf("%v,%v", testnet.SiteAddr(region, 0), testnet.SiteAddr(region, 1)))
	}
	for machine := range regions * perRegion {
		host := testnet.SiteAddr(machine/perRegion, machine%perRegion).String()
		if host == absent {
			continue
		}
		cmd := exec.CommandContext(t.Context(), launchtest.Binary(t), append(args, "--machine", host, "--dir", filepath.Join(r.dir, host))...)
		cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
		if cmd.Stderr = t.Output(); machine == regions*perRegion-1 {
			cmd.Stdout = &r.verdict
		}
		require.NoError(t, network.Start(machine/perRegion, cmd))
		t.Cleanup(func() { _ = cmd.Wait() })
		r.machines = append(r.machines, cmd)
	}
	return r
}

// result also checks that every machine's exit code is the verdict.
func (r *rehearsal) result() (result rehearsed) {
	var codes []error
	for _, machine := range r.machines {
		codes = append(codes, machine.Wait())
	}
	require.NoError(r, json.Unmarshal([]byte(r.verdict.String()), &result))
	for _, code := range codes {
		require.Equal(r, result.Passed, code == nil)
	}
	return result
}

func TestAFleetGoesOnWithoutAMachineThatNeverCame(t *testing.T) {
	absent := testnet.SiteAddr(1, 0).String()
	result := rehearse(t, absent, "--fault-for", "10s", "--join-limit", "8s").result()
	require.True(t, result.Passed)
	require.Equal(t, 200, result.Moved)
	require.Equal(t, []string{absent}, result.Fleet.Absent)
	require.Positive(t, result.Fleet.Calm.Mean.Nodes)
	require.NotEmpty(t, result.Fleet.Time.Machines)
	require.Equal(t, 3, result.Fleet.Time.Machines[0].Machines)
}

func TestAFleetsRegionIsCutOffAlive(t *testing.T) {
	if !*all {
		t.Skip("needs -drills.all")
	}
	result := rehearse(t, "", "--fault", "cut").result()
	require.True(t, result.Passed)
	require.Equal(t, 200, result.Moved)
}

func TestAFleetComesToRestBeforeItsCalm(t *testing.T) {
	if !*all {
		t.Skip("needs -drills.all")
	}
	result := rehearse(t, "", "--rest-limit", "2m", "--fault-for", "5s").result()
	require.True(t, result.Passed)
	require.Empty(t, result.Rest.Left)
	require.GreaterOrEqual(t, result.Rest.Seconds, loadShowsAfter.Seconds())
}

func TestABusyFleetMeetsEveryFaultInOneRun(t *testing.T) {
	if !*all {
		t.Skip("needs -drills.all")
	}
	if err := tryClocks(); err != nil {
		unavailable(t, err)
	}
	const busy = "--controllers 4 --pools 2 --scattered 0.5 --churn 10 --storm 20 --failback --cold-start"
	result := rehearse(t, "", strings.Fields(busy+" --fault-for 6s --recovery 10s --pause-owners 1 --clocks-apart")...).result()
	require.True(t, result.Passed)
	// The dark region and the paused machine have half of the 600 records, give or take the scattering.
	require.InDelta(t, 300, result.Failback.Count, 60)
	require.Equal(t, 4*20, result.Storm.Count)
}

func TestAFleetThatLosesAMachineStillGivesAVerdict(t *testing.T) {
	if !*all {
		t.Skip("needs -drills.all")
	}
	r := rehearse(t, "", "--fault-for", "5s", "--step-limit", "20s")
	lost := testnet.SiteAddr(1, 0).String()
	require.Eventually(t, func() bool {
		log, _ := os.ReadFile(filepath.Join(r.dir, lost, loadLog))
		return strings.Contains(string(log), "start traffic")
	}, time.Minute, pollPeriod)
	require.NoError(t, r.machines[2].Process.Signal(syscall.SIGTERM))
	result := r.result()
	require.False(t, result.Passed)
	require.Contains(t, result.Problems[0], lost)
}

func TestClocksAreComparedByTheirDifferences(t *testing.T) {
	const ms = time.Millisecond
	before := map[string]clock{"a": {}, "b": {ahead: 40 * ms}, "c": {ahead: -30 * ms}, "lost": {ahead: 10 * ms}}
	after := map[string]clock{"a": {}, "b": {ahead: 42 * ms}, "c": {ahead: -33 * ms}}
	require.Equal(t, Clocks{Apart: 70, Drift: 5, drift: 5 * ms}, compareClocks(before, after))
}

func TestAClockWhoseReadingsQueuedIsReadAgain(t *testing.T) {
	const ms = time.Millisecond
	clocks := map[string]clock{"far": {roundTrip: 250 * ms}, "queued": {roundTrip: 290 * ms}, "near": {roundTrip: 9 * ms}, "self": {roundTrip: 1}}
	regions := [][]string{{"far", "queued", "mute"}, {"near", "self"}}
	require.Equal(t, []string{"queued", "mute"}, slices.DeleteFunc(slices.Concat(regions...), wellRead(regions, "self", clocks)))
}
