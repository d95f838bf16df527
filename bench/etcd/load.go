//go:build linux

package main

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// The skew of Kestrel's drill.
const (
	zipfExponent    = 0.99
	maxWritesPerKey = 100
)

// quantiles are in milliseconds.
type quantiles struct {
	P50 int64 `json:"p50"`
	P99 int64 `json:"p99"`
	Max int64 `json:"max"`
}

// samples collects durations from many goroutines.
type samples struct {
	mu     sync.Mutex
	values []time.Duration
}

func (s *samples) add(value time.Duration, count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for range count {
		s.values = append(s.values, value)
	}
}

// drain summarises the samples so far and forgets them.
func (s *samples) drain() (q quantiles, count int) {
	s.mu.Lock()
	values := s.values
	s.values = nil
	s.mu.Unlock()
	if len(values) == 0 {
		return q, 0
	}
	slices.Sort(values)
	at := func(percent int) int64 { return values[(len(values)-1)*percent/100].Milliseconds() }
	return quantiles{at(50), at(99), at(100)}, len(values)
}

// zipf returns cumulative rates for keys by rank: by Zipf's law, but none above
// maxWritesPerKey, and adding up to the given rate.
func zipf(keys int, rate float64) []float64 {
	cumulative := make([]float64, keys)
	low, high := 0.0, float64(keys)*maxWritesPerKey
	for range 40 {
		scale, sum := (low+high)/2, 0.0
		for rank := range cumulative {
			sum += min(scale/math.Pow(float64(rank+1), zipfExponent), maxWritesPerKey)
			cumulative[rank] = sum
		}
		if sum < rate {
			low = scale
		} else {
			high = scale
		}
	}
	return cumulative
}

// startLoad sends single fenced writes, open loop, until the context ends, and collects their
// latency from when they were due. A site that is failing over sends none.
func (f *fleet) startLoad(ctx context.Context) *samples {
	latency, rates := new(samples), zipf(f.Records, float64(f.Writes))
	go func() {
		for due := time.Now(); ctx.Err() == nil; {
			due = due.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(f.Writes)))
			time.Sleep(time.Until(due))
			rank, _ := slices.BinarySearch(rates, rand.Float64()*rates[len(rates)-1])
			s, record := f.sites[rank%f.Sites], rank/f.Sites
			if o := s.owner.Load(); o != nil {
				go func(due time.Time) {
					if o.write(ctx, s, record, record+1) == nil {
						latency.add(time.Since(due), 1)
					}
				}(due)
			}
		}
	}()
	return latency
}
