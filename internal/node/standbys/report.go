package standbys

import (
	"cmp"
	"hash/crc32"
	"iter"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/standby"
	"example.com/kestrel/internal/process/threads"
	"example.com/kestrel/internal/wire"
)

const (
	// reportPeriod is how often a node tells its surveyor of its pool members.
	reportPeriod = 2 * time.Second
	// reportBytes is about the most that one message of a report holds.
	reportBytes = 256 << 10
	// surveyorPatience is how long a surveyor may take to answer before the next one is tried.
	surveyorPatience = 1900 * time.Millisecond
	// A node surveys for itself after it has tried surveyorCandidates nodes of its region. In a region
	// of more than crowdedRegion sites, which would swamp the cells, it tries all instead. There the
	// region's arrival makes each next one late too, so its patience doubles, up to mostDoublings times.
	surveyorCandidates = 3
	crowdedRegion      = 32
	mostDoublings      = 3
	// After so long a node tries the first surveyor again, so that a region comes back to one.
	standInFor = time.Minute
)

// Reporter is a node's standing with its surveyor.
type Reporter struct {
	config Config

	mu sync.Mutex
	// surveyor is empty until one is chosen, and choice is its place among the candidates.
	surveyor                  string
	choice                    int
	patience                  time.Duration
	chosenAt, sentAt, askedAt time.Time
	sessions                  []uint64
}

// NewReporter returns one that has yet to choose a surveyor.
func NewReporter(config Config) *Reporter { return &Reporter{config: config} }

// Report tells the surveyor which sessions stand by, if that has changed or a report is due. Call it at each
// change, and once a [Tick]. Members with the same prefixes should be next to each other.
func (r *Reporter) Report(members []*wire.PoolMember, now time.Time) {
	var ids []uint64
	for _, member := range members {
		ids = append(ids, member.Plan.Session)
	}
	slices.Sort(ids)

	r.mu.Lock()
	defer r.mu.Unlock()
	due := !slices.Equal(ids, r.sessions) || now.Sub(r.sentAt) > reportPeriod-Tick/2
	r.sessions = ids
	switch {
	case len(members) == 0:
		r.askedAt = time.Time{}
		return
	case r.surveyor == "" || r.choice > 0 && now.Sub(r.chosenAt) > standInFor:
		r.choose(0, now)
	case !r.askedAt.IsZero() && now.Sub(r.askedAt) > r.patience && !threads.Strain().Starved:
		// A starved node may not have read the answer, and each further surveyor would ask every cell.
		r.choose(r.choice+1, now)
	case !due:
		return
	}
	if r.sentAt = now; r.askedAt.IsZero() {
		r.askedAt = now
	}
	for part := range reportParts(members) {
		send(r.config.Network, r.surveyor, &wire.StandbyMessage{Members: part})
	}
}

// reportParts divides members among messages, in which each run of the same prefixes has them once.
func reportParts(members []*wire.PoolMember) iter.Seq[[]*wire.PoolMember] {
	return func(yield func([]*wire.PoolMember) bool) {
		var latest []string
		start, bytes := 0, 0
		for i, member := range members {
			if member.SamePrefixes = i > start && slices.Equal(member.Prefixes, latest); member.SamePrefixes {
				member.Prefixes = nil
			} else {
				latest = member.Prefixes
			}
			if bytes += member.SizeVT(); bytes >= reportBytes || i == len(members)-1 {
				if !yield(members[start : i+1]) {
					return
				}
				start, bytes = i+1, 0
			}
		}
	}
}

// choose picks a surveyor in an order that the whole region shares. Any node can survey, so a
// disagreement costs only some evenness.
func (r *Reporter) choose(choice int, now time.Time) {
	fleet, table := r.config.Topology(), r.config.Caller.Table()
	region, _ := fleet.Region(fleet.RegionOf(r.config.Site))
	// A leader's neighbour is sized for many connections, and has little else to do.
	unfit := map[string]int{}
	candidates := region.SiteNames()
	for _, site := range candidates {
		unfit[site] = 1
	}
	for _, cell := range table.Cells() {
		if voters, _ := table.Voters(cell); len(voters) > 1 {
			delete(unfit, voters[1])
		}
	}
	slices.SortFunc(candidates, func(a, b string) int {
		return cmp.Or(unfit[a]-unfit[b], cmp.Compare(crc32.ChecksumIEEE([]byte(a)), crc32.ChecksumIEEE([]byte(b))))
	})
	doublings := min(choice+1, mostDoublings)
	if len(candidates) <= crowdedRegion {
		doublings, candidates = 0, append(candidates[:min(surveyorCandidates, len(candidates))], r.config.Site)
	}
	r.choice = choice % len(candidates)
	r.surveyor, r.patience = candidates[r.choice], surveyorPatience<<doublings
	r.chosenAt, r.askedAt = now, time.Time{}
}

// Answered notes a surveyor's answer, and reports whether its plans count: only those of the current one do.
func (r *Reporter) Answered(from string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if from != r.surveyor {
		return false
	}
	r.askedAt = time.Time{}
	return true
}

// EncodePlan is a session's plan as it is sent.
func EncodePlan(session uint64, plan standby.Plan) *wire.StandbyPlan {
	encoded := &wire.StandbyPlan{Session: session}
	for cell, capacity := range plan {
		encoded.Cells, encoded.Capacities = append(encoded.Cells, uint64(cell)), append(encoded.Capacities, uint32(capacity))
	}
	return encoded
}

// DecodePlan undoes EncodePlan.
func DecodePlan(encoded *wire.StandbyPlan) standby.Plan {
	plan := standby.Plan{}
	for i := range min(len(encoded.Cells), len(encoded.Capacities)) {
		plan[group.ID(encoded.Cells[i])] = int(encoded.Capacities[i])
	}
	return plan
}
