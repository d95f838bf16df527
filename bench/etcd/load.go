//go:build linux

package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/kestrel/internal/lab/demand"
	"example.com/kestrel/internal/lab/tally"
)

// cumulativeRates adds up the rates of the keys by rank.
func cumulativeRates(keys int, rate float64) []float64 {
	cumulative, skew, sum := make([]float64, keys), demand.NewSkew(keys, rate), 0.0
	for i := range cumulative {
		sum += skew.Rate(i + 1)
		cumulative[i] = sum
	}
	return cumulative
}

// startLoad sends single fenced writes, open loop, until the context ends, and collects their
// latency from when they were due. A site that is failing over sends none.
func (f *fleet) startLoad(ctx context.Context) *tally.Collector {
	latency, rates := new(tally.Collector), cumulativeRates(f.Records, float64(f.Writes))
	go func() {
		for due := range demand.Arrivals(ctx, float64(f.Writes)) {
			rank, _ := slices.BinarySearch(rates, rand.Float64()*rates[len(rates)-1])
			s, record := f.sites[rank%f.Sites], rank/f.Sites
			if o := s.owner.Load(); o != nil {
				go func() {
					if o.write(ctx, s, record, record+1) == nil {
						latency.Add(time.Since(due), 1)
					}
				}()
			}
		}
	}()
	return latency
}
