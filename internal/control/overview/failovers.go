package overview

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/wire"
)

const (
	causeDark = "region-dark"
	// A session's expiries in different cells are one failover, and a region's controllers die with
	// it, if their silences began within this time. It allows for the leaders' clocks.
	sameFault  = 5 * time.Second
	timeFormat = "2006-01-02T15:04:05.000Z07:00"
)

// event is episodes of any cells that an operator sees as one.
type event struct {
	cause            wire.Episode_Cause
	beganMs, endedMs int64
	episodes         []placedEpisode
	// darkRegion is set if the controllers went with their region.
	darkRegion string
}

type placedEpisode struct {
	*wire.Episode
	cell string
}

func (e *event) add(episodes ...placedEpisode) {
	for _, episode := range episodes {
		if len(e.episodes) == 0 {
			e.cause, e.beganMs = episode.Cause, episode.BeganMs
		}
		e.episodes, e.endedMs = append(e.episodes, episode), max(e.endedMs, episode.EndedMs)
	}
}

// takes reports whether an episode of the same session and cause, which began no earlier, is part of it.
func (e *event) takes(episode placedEpisode) bool {
	if slices.ContainsFunc(e.episodes, func(known placedEpisode) bool { return known.cell == episode.cell }) {
		return false
	}
	if !e.cause.Planned() {
		return episode.BeganMs-e.beganMs < sameFault.Milliseconds()
	}
	return episode.BeganMs-e.endedMs < lease.EpisodePause.Milliseconds()
}

func (e *event) site() string {
	_, site, _ := strings.Cut(e.episodes[0].Controller, "@")
	return site
}

// failovers joins the cells' histories, and returns up to limit failovers and as many planned moves,
// newest first. Unless each is set, the controllers of a dark region are summed up.
func failovers(cells []census, fleet *topology.Topology, limit int, each bool) (told []*kestrelv1.Failover) {
	events := bySession(cells)
	for _, fault := range regionalFaults(events, fleet) {
		if !each {
			for _, other := range fault[1:] {
				fault[0].add(other.episodes...)
				other.episodes = nil
			}
		}
	}
	counts := map[bool]int{}
	for _, e := range slices.Backward(events) {
		if planned := e.cause.Planned(); len(e.episodes) > 0 && counts[planned] < limit {
			counts[planned]++
			told = append(told, e.tell())
		}
	}
	return told
}

// bySession returns an event for each session's move, oldest first.
func bySession(cells []census) (events []*event) {
	var episodes []placedEpisode
	for _, cell := range cells {
		for _, episode := range cell.GetEpisodes() {
			episodes = append(episodes, placedEpisode{episode, cell.name})
		}
	}
	slices.SortFunc(episodes, func(a, b placedEpisode) int {
		return cmp.Or(cmp.Compare(a.BeganMs, b.BeganMs), strings.Compare(a.cell, b.cell), cmp.Compare(a.Number, b.Number))
	})
	type subject struct {
		session uint64
		cause   wire.Episode_Cause
	}
	latest := map[subject]*event{}
	for _, episode := range episodes {
		of := subject{episode.Session, episode.Cause}
		if latest[of] == nil || !latest[of].takes(episode) {
			latest[of] = &event{}
			events = append(events, latest[of])
		}
		latest[of].add(episode)
	}
	return events
}

// regionalFaults marks the failovers that came with the loss of a region, and returns those of each loss.
func regionalFaults(events []*event, fleet *topology.Topology) [][]*event {
	var bursts [][]*event
	latest := map[string]int{}
	for _, e := range events {
		if e.cause != wire.Episode_SILENT {
			continue
		}
		region := fleet.RegionOf(e.site())
		if i, seen := latest[region]; !seen || e.beganMs-bursts[i][len(bursts[i])-1].beganMs >= sameFault.Milliseconds() {
			latest[region], bursts = len(bursts), append(bursts, nil)
		}
		bursts[latest[region]] = append(bursts[latest[region]], e)
	}
	return slices.DeleteFunc(bursts, func(burst []*event) bool {
		region, _ := fleet.Region(fleet.RegionOf(burst[0].site()))
		if !wentDark(burst, len(region.Sites)) {
			return true
		}
		for _, e := range burst {
			e.darkRegion = region.Name
		}
		return false
	})
}

// wentDark tells a region's loss from that of its controllers alone: the region's voters fell silent
// too. A single voter may have died by itself, so then most sites must have lost a controller.
func wentDark(burst []*event, regionSites int) bool {
	silentVoters, sites := uint32(0), map[string]bool{}
	for _, e := range burst {
		sites[e.site()] = true
		for _, episode := range e.episodes {
			silentVoters = max(silentVoters, episode.SilentVoters)
		}
	}
	return regionSites > 0 && (silentVoters > 1 || silentVoters == 1 && 2*len(sites) > regionSites)
}

func (e *event) tell() *kestrelv1.Failover {
	told := &kestrelv1.Failover{
		At: time.UnixMilli(e.beganMs).UTC().Format(timeFormat), Controller: e.episodes[0].Controller,
		Cause: strings.ToLower(e.cause.String()), TookMs: uint32(min(e.endedMs-e.beganMs, 1<<32-1)), Planned: e.cause.Planned(),
	}
	heirs, controllers, cells := map[string]uint32{}, map[string]bool{}, map[string]bool{}
	for _, episode := range e.episodes {
		told.Records, told.Waiting, told.Freed = told.Records+episode.Records, told.Waiting+episode.Waiting, told.Freed+episode.Freed
		controllers[episode.Controller], cells[episode.cell] = true, true
		for _, heir := range episode.Heirs {
			heirs[heir.Name] += heir.Records
		}
	}
	delete(heirs, "")
	told.Heirs = slices.SortedFunc(maps.Keys(heirs), func(a, b string) int { return cmp.Or(cmp.Compare(heirs[b], heirs[a]), strings.Compare(a, b)) })
	told.Cells = slices.Sorted(maps.Keys(cells))
	if e.darkRegion != "" {
		told.Cause = causeDark
	}
	if len(controllers) > 1 {
		told.Controller, told.Controllers = "region "+e.darkRegion, slices.Sorted(maps.Keys(controllers))
	}
	return told
}

var causeWords = map[string]string{
	"silent": "fell silent", "crashed": "crashed", causeDark: "went dark with its region", "closed": "closed", "drain": "was drained",
	"failback": "gave back", "handoff": "handed off", "request": "was asked", "revoke": "was revoked",
	"rebalance": "was rebalanced",
}

// Sentence tells of a failover in words, all but its time.
func Sentence(f *kestrelv1.Failover) string {
	what := f.Controller + " " + causeWords[f.Cause]
	if len(f.Controllers) > 0 {
		what = fmt.Sprintf("%s went dark with %s", f.Controller, Count(len(f.Controllers), "controller"))
	}
	var parts []string
	if moved := int(f.Records - f.Waiting - f.Freed); len(f.Heirs) > 0 {
		parts = append(parts, fmt.Sprintf("%s went to %s in %v", Count(moved, "record"), list(f.Heirs), time.Duration(f.TookMs)*time.Millisecond))
	}
	if f.Waiting > 0 {
		parts = append(parts, Count(int(f.Waiting), "record")+" still without an heir")
	}
	if f.Freed > 0 {
		parts = append(parts, Count(int(f.Freed), "record")+" without a pool left free")
	}
	return what + ": " + cmp.Or(strings.Join(parts, "; "), "its records left with their home")
}
