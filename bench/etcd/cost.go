//go:build linux

package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"time"

	"example.com/kestrel/internal/lab/tally"
)

// Enough transactions at once to keep etcd busy over a round trip, which is where it is most
// efficient, and fewer than the 5,000 unapplied entries at which it refuses.
const (
	singleWriters = 4000
	batchWriters  = 200
)

type throughput struct {
	WritesPerS          int          `json:"writes_per_s"`
	WriteMs             tally.Spread `json:"write_ms"`
	WritesPerCoreSecond int          `json:"writes_per_core_second"`
}

// observe lets a load settle and then watches it. Each sample stands for batch records.
func (t *trial) observe(ctx context.Context, latency *tally.Collector, batch int, period time.Duration) (throughput, error) {
	const settling = 2 * time.Second
	settleErr := sleep(ctx, settling)
	latency.Take()
	began := time.Now()
	before, beforeErr := t.cpu()
	sleepErr := sleep(ctx, period)
	after, afterErr := t.cpu()
	elapsed := time.Since(began)
	writeMs := latency.Take()
	writes := float64(writeMs.Count) * float64(batch)
	return throughput{
		WritesPerS:          int(writes / elapsed.Seconds()),
		WriteMs:             writeMs,
		WritesPerCoreSecond: int(writes / (after - before).Seconds()),
	}, errors.Join(settleErr, beforeErr, sleepErr, afterErr)
}

// measureCost saturates the cluster with fenced writes, one to a transaction and then in batches.
// It counts the processor time of all five members, and not that of the clients or the router.
func measureCost(ctx context.Context, t *trial) (any, error) {
	single, singleErr := t.saturate(ctx, singleWriters, 1)
	batched, batchedErr := t.saturate(ctx, batchWriters, min(bulkBatch, t.Records/t.Sites))
	return map[string]throughput{"single": single, "batched": batched}, errors.Join(singleErr, batchedErr)
}

// kestrelCost is the measurement that puts the load of "cost" on Kestrel.
const kestrelCost = "kestrel-cost"

// measureKestrelCost builds Kestrel from the enclosing module, and has it print its own results.
func measureKestrelCost(ctx context.Context, cores int) error {
	cmd := exec.CommandContext(ctx, "go", "run", "./cmd/kestrel", "bench", "cost", "--wan", "--json", "--node-cores", strconv.Itoa(cores))
	cmd.Dir, cmd.Stdout, cmd.Stderr = "../..", os.Stdout, os.Stderr
	return cmd.Run()
}

func (t *trial) saturate(ctx context.Context, writers, batch int) (throughput, error) {
	var (
		latency tally.Collector
		running sync.WaitGroup
	)
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for writer := range writers {
		s := t.sites[writer%t.Sites]
		running.Go(func() {
			for ctx.Err() == nil {
				first, began := rand.N(s.records-batch+1), time.Now()
				if s.owner.Load().writeUntilSaved(ctx, s, first, first+batch) == nil {
					latency.Add(time.Since(began), 1)
				}
			}
		})
	}
	return t.observe(ctx, &latency, batch, steadyFor)
}
