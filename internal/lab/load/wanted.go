package load

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/internal/lab/history"
)

// Want asks for the workload's share of the records that began at some lost sites, as when their subscribers call.
// Each is asked for by one controller of its pool, which waits its turn until the traffic ends. Want does not wait.
func (l *Load) Want(lost []int32) {
	traffic := l.trafficContext.Load()
	if traffic == nil {
		return
	}
	due := history.Now()
	for c, records := range l.wantedFrom(lost) {
		for _, record := range records {
			l.traffic.Go(func() {
				op := history.Op{Kind: history.Grant, Record: record, Controller: c.id, Due: due, Flags: history.Wanted}
				_, _ = c.take(*traffic, op, c.session.Acquire) // The history has the outcome.
			})
		}
	}
}

// wantedFrom lists the records that each controller of this process asks for. All processes draw the same.
func (l *Load) wantedFrom(lost []int32) map[*controller][]uint32 {
	scatter := newScatter(l.keys, l.Workload.Scattered, l.Neighbours)
	owners, isLost := map[int32]*controller{}, map[int32]bool{}
	for _, site := range lost {
		isLost[site] = true
		for rank := range l.keys.perSite {
			owners[l.keys.at(site, rank)] = &controller{}
		}
	}
	scatter.deal(owners)
	// A subscriber calls a site of its own region or of a neighbour.
	for region, sites := range scatter.reach {
		scatter.reach[region] = slices.DeleteFunc(sites, func(site int32) bool { return isLost[site] })
	}
	here, wanted := map[int32]*controller{}, map[*controller][]uint32{}
	for _, c := range l.controllers {
		here[c.id] = c
	}
	for id, owner := range owners {
		sites := scatter.reach[l.keys.site(id).Region]
		for _, record := range owner.own {
			// The salt keeps the draw apart from the phase of the record's writes.
			draw := xxhash.Sum64(binary.LittleEndian.AppendUint32([]byte("wanted"), record))
			if len(sites) == 0 || float64(draw>>32) >= l.Workload.Wanted*(math.MaxUint32+1) {
				continue
			}
			if c := here[l.keys.colleague(id, sites[uint32(draw)%uint32(len(sites))])]; c != nil {
				wanted[c] = append(wanted[c], record)
			}
		}
	}
	return wanted
}
