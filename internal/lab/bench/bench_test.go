package bench

import (
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/launch/launchtest"
)

// The benchmarks check their own answers, so each test only makes sure that every line ran.
func collect(t *testing.T) (Options, map[string]Result) {
	if runtime.GOOS != "linux" {
		t.Skip("the benchmarks read /proc")
	}
	results := map[string]Result{}
	return Options{Binary: launchtest.Binary(t), NodeCores: 1, Report: func(result Result) {
		require.Positive(t, result.Ms.Count, result.Name)
		results[result.Name+" "+result.Interface] = result
	}}, results
}

func TestOperations(t *testing.T) {
	options, results := collect(t)
	// The list takes two pages, and the largest batch is left out for its time.
	shape := OperationsShape{Records: 1500, Period: time.Millisecond, Only: `^(batch 256 of 1 |[^b])`}
	const lines, crowds, unsupportedByCLI, unsupportedByPython = 18, 4, 1, 2
	want := 4*lines + crowds - unsupportedByCLI
	if _, err := exec.LookPath("python3"); err == nil {
		shape.Python, want = "../../../python", want+lines-unsupportedByPython
	}
	require.NoError(t, Operations(t.Context(), options, shape))
	require.Len(t, results, want)
}

func TestCost(t *testing.T) {
	options, results := collect(t)
	shape := CostShape{Controllers: 4, Records: 400, Writers: 16, BatchWriters: 4, Batch: 32, Period: time.Second, BatchPeriod: time.Second}
	require.NoError(t, Cost(t.Context(), options, shape))
	require.Positive(t, results["single writes "].PerCoreSecond)
	require.Positive(t, results["batched writes "].PerCoreSecond)
}

func TestGrowth(t *testing.T) {
	options, results := collect(t)
	require.NoError(t, Growth(t.Context(), options, 3000))
	require.Len(t, results, 8)
}
