package store

import (
	crand "crypto/rand"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// BenchmarkCheckpoints rewrites random records of a cell, and then reads records as a failover
// would. Its times are processor time, with that of compactions.
func BenchmarkCheckpoints(b *testing.B) {
	const perCheckpoint, valueBytes, reads = 8000, 1 << 10, 13_000
	used := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	noise := make([]byte, 16<<20)
	_, _ = crand.Read(noise)
	for _, records := range []int{13_000, 130_000} {
		b.Run(fmt.Sprint(records), func(b *testing.B) {
			dir := b.TempDir()
			s, err := Open(Config{
				Dir: dir, MarkFile: filepath.Join(dir, "mark"), Logger: slog.Default(), Shared: NewShared(dir, 256<<20, slog.Default()),
				Finished: func(...func()) {}, Failed: func(err error) { panic(err) },
			})
			require.NoError(b, err)
			defer s.Close()
			keys := make([]string, records)
			for i := range keys {
				keys[i] = fmt.Sprintf("home/%07d", i)
			}
			save := func(numbers []int) {
				slices.Sort(numbers)
				changes := make([]replica.Change, 2*len(numbers))
				for i, number := range numbers {
					value := noise[rand.N(len(noise)-valueBytes):]
					changes[i] = replica.Change{Key: "r/" + keys[number], Value: value[:40]}
					changes[len(numbers)+i] = replica.Change{Key: "v/" + keys[number], Value: value[:valueBytes]}
				}
				s.writeState([]replica.StateWrite{{Changes: changes, Live: true, Checkpoint: &wire.Checkpoint{}}})
				for s.db.Metrics().Compact.NumInProgress > 0 {
					time.Sleep(10 * time.Millisecond)
				}
			}
			save(rand.Perm(records))
			began := used()
			for b.Loop() {
				save(rand.Perm(records)[:perCheckpoint])
			}
			b.ReportMetric(float64((used()-began).Microseconds())/float64(b.N*perCheckpoint), "µs/write")
			b.ReportMetric(float64(s.db.Metrics().DiskSpaceUsage()>>20), "MB-on-disk")
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			began = used()
			for i := range reads {
				_, found := s.Get(0, "v/"+keys[i*61%records])
				require.True(b, found)
			}
			b.ReportMetric(float64((used()-began).Microseconds())/reads, "µs/read")
			runtime.ReadMemStats(&after)
			b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/reads, "B/read")
			began = used()
			for _, key := range keys[:reads] {
				_, found := s.Get(0, "v/"+key)
				require.True(b, found)
			}
			b.ReportMetric(float64((used()-began).Microseconds())/reads, "µs/read-in-order")
		})
	}
}
