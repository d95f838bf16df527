package drill

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/confine"
	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/lab/load"
	"example.com/kestrel/internal/lab/testdisk"
)

var all = flag.Bool("drills.all", false, "run every drill, not only the quick ones")

var crowded = flag.Bool("drills.crowded", false, "show the known issue that needs four cores to itself, and no more")

var quick = []string{"region-dark", "power-cut"}

var twinned = flag.String("drills.twinned", "", "with -drills.all: `skip` the drills whose twins stand in for them in CI, or run only those")

func chosen(drill string) bool {
	switch {
	case !*all:
		return slices.Contains(quick, drill)
	case slices.Contains(standIns, drill):
		return *twinned != "skip"
	}
	return *twinned != "only"
}

// unavailable skips a test that this machine cannot run, unless every drill was asked for.
func unavailable(t *testing.T, why error) {
	if *all {
		t.Fatal("-drills.all was given, but this drill cannot run here: ", why)
	}
	t.Skip(why)
}

func TestDrills(t *testing.T) {
	require.Contains(t, []string{"", "skip", "only"}, *twinned, "-drills.twinned")
	if *all {
		// The other tests of whole fleets then share the drills' queue, and do not wait for its end.
		t.Parallel()
	}
	for _, scenario := range Scenarios() {
		if !chosen(scenario.Name) {
			continue
		}
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			o := testOptions(t, scenario)
			o.Binary = launchtest.Binary(t)
			result, err := runInTurn(t, scenario, o)
			if errors.Is(err, ErrNeedsNetwork) || errors.Is(err, ErrNeedsClocks) || errors.Is(err, testdisk.ErrUnavailable) || errors.Is(err, confine.ErrUnavailable) {
				unavailable(t, err)
			}
			require.NoError(t, err)
			requirePassed(t, result)
		})
	}
}

// testOptions and requirePassed serve a drill and its twin on virtual time alike.
func testOptions(t *testing.T, scenario Scenario) Options {
	o := scenario.Defaults()
	o.Progress, o.Calm = t.Logf, time.Second
	if o.Workload.Reads, o.Workload.Deletes = 50, 5; !scenario.NeedsItsLoad {
		o.Workload.Records, o.Workload.Writes = 600, 150
	}
	if scenario.HasTargets {
		o.FaultFor = 3 * time.Second
	}
	o.Workload.Creates = max(o.Workload.Creates, 5)
	return o
}

func requirePassed(t *testing.T, result *Result) {
	var text, page strings.Builder
	require.NoError(t, errors.Join(result.Print(&text), result.WriteReport(&page)))
	require.True(t, result.Passed, "\n%s", &text)
	require.Positive(t, result.OldFences["fenced"])
	require.Contains(t, page.String(), "<polyline")
	t.Logf("\n%s", &text)
}

func TestAFleetWithManyControllersFailsOverAndBack(t *testing.T) {
	if !*all {
		t.Skip("needs -drills.all")
	}
	t.Parallel()
	o := Defaults()
	o.Binary, o.Progress, o.Calm = launchtest.Binary(t), t.Logf, time.Second
	o.Workload = load.Workload{
		Records: 900, Writes: 150, ValueBytes: 64, Controllers: 4, Pools: 2, Scattered: 0.5, Churn: 10, Storm: 20, Failback: true, ColdStart: true,
	}
	result, err := runInTurn(t, regionScenarios[0], o)
	require.NoError(t, err)
	require.True(t, result.Passed, "%v", result.Rows())
	require.InDelta(t, 300, result.RecordsMoved, 100)
	require.InDelta(t, 300, result.Failback.Count, 100)
	require.EqualValues(t, 6*20, result.Storm.Count)
	require.Less(t, result.Storm.Max, millis(check.Deadline))
}

// This is a known issue. Either writes fail, or the controllers cannot even get and keep their records.
func TestAHundredControllersASiteStillFailOnCrowdedCores(t *testing.T) {
	if !*crowded {
		t.Skip("needs -drills.crowded")
	}
	o := Defaults()
	o.Binary, o.Progress, o.Sites = launchtest.Binary(t), t.Logf, []int{5}
	o.Workload = load.Workload{Records: 100000, Writes: 2500, ValueBytes: 200, MaxValueBytes: 4096, Controllers: 100, Scattered: 0.5}
	result, err := Run(t.Context(), regionScenarios[0], o)
	if err != nil {
		if !regexp.MustCompile("set up: .*(not granted|other owners had)").MatchString(err.Error()) {
			t.Skip("the run shows nothing: ", err)
		}
		return
	}
	t.Log(result.Rows())
	require.Positive(t, result.WritesFailed)
}

func TestAnInterruptedDrillLeavesNothing(t *testing.T) {
	temporary := t.TempDir()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	scenario := Scenario{Play: func(d *Drill) {
		d.darken(0)
		interrupt()
	}}
	o := Defaults()
	o.Binary, o.Warmup, o.Calm, o.Sites, o.Workload.Records = launchtest.Binary(t), 0, time.Millisecond, []int{2}, 10
	t.Setenv("TMPDIR", temporary)
	_, err := Run(ctx, scenario, o)
	require.ErrorIs(t, err, context.Canceled)
	left, err := os.ReadDir(temporary)
	require.NoError(t, err)
	require.Empty(t, left)
	processes, _ := procfs.AllProcs() // Not every system can list them.
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil {
			require.NotEqual(t, os.Getpid(), stat.PPID, "%s is still running", stat.Comm)
		}
	}
}

// The machines are loopback addresses, and for a while one's nodes are stopped. If its load is
// frozen too, its records must move. If not, its sessions go to other nodes and none may.
func TestDrillAcrossMachines(t *testing.T) {
	if !*all {
		t.Skip("needs -drills.all")
	}
	t.Parallel()
	t.Run("load frozen", func(t *testing.T) { drillAcrossMachines(t, true, 3) })
	t.Run("load running", func(t *testing.T) { drillAcrossMachines(t, false, 3) })
	t.Run("two machines check", func(t *testing.T) { drillAcrossMachines(t, true, 2) })
}

func drillAcrossMachines(t *testing.T, frozen bool, checkers int) {
	awaitCores(t, heavyCores)
	dir := t.TempDir()
	plan := filepath.Join(dir, "plan")
	kestrel := func(args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), launchtest.Binary(t), args...)
		cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
		cmd.Stderr = t.Output()
		return cmd
	}
	var hosts, regions []string
	for region := range 3 {
		hosts = append(hosts, fmt.Sprintf("127.%d.%d.%d", 1+os.Getpid()>>8%250, os.Getpid()%256, region+1))
		regions = append(regions, "--region", hosts[region])
	}
	start := func(part, host string, args ...string) (*exec.Cmd, *strings.Builder) {
		var out strings.Builder
		cmd := kestrel(append([]string{"drill", part, plan, "--machine", host, "--dir", filepath.Join(dir, host)}, args...)...)
		cmd.Stdout = &out
		require.NoError(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() })
		return cmd, &out
	}
	require.NoError(t, kestrel(append([]string{"drill", "plan", plan, "--records", "900", "--hosts", "300", "--queries", "30", "--round-trip", "1ms"}, regions...)...).Run())

	began := time.Now().Add(15 * time.Second)
	at := func(t time.Time) string { return fmt.Sprintf("%.3f", float64(t.UnixMilli())/1000) }
	times := []string{"--start", at(began), "--stop", at(began.Add(25 * time.Second))}
	var nodes, loads []*exec.Cmd
	for _, host := range hosts {
		node, _ := start("nodes", host)
		load, _ := start("load", host, append(times, "--read-back", "5s")...)
		nodes, loads = append(nodes, node), append(loads, load)
	}
	time.Sleep(time.Until(began.Add(4 * time.Second)))
	fault, moved := []string{"--fault-at", at(time.Now())}, 0
	if frozen {
		fault, moved = append(fault, "--silenced", "r0"), 300
		require.NoError(t, loads[0].Process.Signal(syscall.SIGSTOP))
	}
	require.NoError(t, nodes[0].Process.Kill())
	time.Sleep(pastDeadline)
	require.NoError(t, loads[0].Process.Signal(syscall.SIGCONT))
	start("nodes", hosts[0])
	fault = append(fault, "--healed-at", at(time.Now()))

	var checks []*exec.Cmd
	var shares []*strings.Builder
	for _, load := range loads {
		require.NoError(t, load.Wait())
	}
	for _, host := range hosts[checkers:] {
		require.NoError(t, os.MkdirAll(filepath.Join(dir, hosts[0], copiesDir), 0o700))
		require.NoError(t, os.Symlink(filepath.Join(dir, host), filepath.Join(dir, hosts[0], copiesDir, host)))
		fault = append(fault, "--among", strings.Join(hosts[:checkers], ","))
	}
	for _, host := range hosts[:checkers] {
		check, share := start("check", host, slices.Concat(times, fault)...)
		checks, shares = append(checks, check), append(shares, share)
	}
	merge := []string{"drill", "merge", "--json", plan}
	for i, check := range checks {
		require.NoError(t, check.Wait())
		merge = append(merge, filepath.Join(dir, hosts[i]+".json"))
		require.NoError(t, os.WriteFile(merge[len(merge)-1], []byte(shares[i].String()), 0o600))
	}
	require.Error(t, kestrel(merge[:len(merge)-1]...).Run(), "a verdict without one of the shares")
	verdict, err := kestrel(merge...).Output()
	require.NoError(t, err)
	var result struct {
		Moved  int `json:"records_moved"`
		Search struct {
			Checked int `json:"checked_complete"`
		} `json:"search"`
	}
	require.NoError(t, json.Unmarshal(verdict, &result))
	require.Equal(t, moved, result.Moved)
	require.Positive(t, result.Search.Checked)
}
