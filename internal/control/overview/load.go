package overview

import (
	"fmt"
	"math"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/wire"
)

const (
	// A cell's load names so many regions.
	shownSources = 4
	// A leader is astray only if a region sends it so many operations a second, and so large a share of all.
	steadyRate, mostOperations = 1, 2.0 / 3
)

func totalRate(traffic *wire.Traffic) (rate float64) {
	for _, source := range traffic.GetSources() {
		rate += float64(source.PerSecond)
	}
	return rate
}

// mainSource is the region that sends a cell most, and its share. It is empty if none sends anything.
func mainSource(traffic *wire.Traffic) (region string, share float64) {
	if total := totalRate(traffic); total > 0 {
		return traffic.Sources[0].Region, float64(traffic.Sources[0].PerSecond) / total
	}
	return "", 0
}

func describeLoad(status *wire.ReplicaStatus, fleet *topology.Topology) *kestrelv1.CellLoad {
	traffic := status.GetTraffic()
	if traffic == nil {
		return nil
	}
	tenths := func(rate float64) float64 { return math.Round(10*rate) / 10 }
	total, commit := totalRate(traffic), microseconds(traffic.QueueUs)+microseconds(traffic.CommitUs)
	load := &kestrelv1.CellLoad{OperationsPerSecond: tenths(total), CommitMs: milliseconds(commit), SlowestCommitMs: milliseconds(microseconds(traffic.SlowestUs))}
	write := commit
	for i, source := range traffic.Sources {
		if i < shownSources {
			load.Sources = append(load.Sources, &kestrelv1.CellLoad_Source{Region: source.Region, PerSecond: tenths(float64(source.PerSecond))})
		}
		if source.PerSecond > 0 {
			write += time.Duration(float64(fleet.RoundTrip(source.Region, fleet.RegionOf(status.Leader))) * float64(source.PerSecond) / total)
		}
	}
	if traffic.Commands > 0 {
		load.WriteMs = milliseconds(write)
	}
	return load
}

// describeLoads warns of the leaders that are far from their cells' writers. A leader follows those, but only to a region with a voter.
func describeLoads(status *kestrelv1.StatusResponse, s *survey) {
	var astray []string
	for i, g := range s.groups {
		status.Groups[i].Load = describeLoad(g.Status, s.fleet)
		region, share := mainSource(g.Status.GetTraffic())
		led := s.fleet.RegionOf(g.Status.GetLeader())
		if share >= mostOperations && totalRate(g.Status.Traffic) >= steadyRate && s.fleet.RoundTrip(region, led) >= noticeable {
			astray = append(astray, fmt.Sprintf("%v (written from %s, led from %s, %.0f ms)", g.ID, region, led, status.Groups[i].Load.WriteMs))
		}
	}
	if len(astray) > 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("Most writes cross to a leader in another region in %s. For one record's way: kestrel locate KEY --explain", list(astray)))
	}
}

// Sources says where a cell's operations come from, as "r0 80%, r1 20%".
func Sources(load *kestrelv1.CellLoad) string {
	var parts []string
	for _, source := range load.GetSources() {
		if load.OperationsPerSecond > 0 {
			parts = append(parts, fmt.Sprintf("%s %.0f%%", source.Region, min(100*source.PerSecond/load.OperationsPerSecond, 100)))
		}
	}
	return list(parts)
}

// Figure writes a rate or a time with a decimal only if it is small. Zero is a dash.
func Figure(value float64) string {
	switch {
	case value == 0:
		return "-"
	case value < 10:
		return fmt.Sprintf("%.1f", value)
	}
	return fmt.Sprintf("%.0f", value)
}
