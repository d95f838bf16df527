package drill

import (
	"cmp"
	"os"
	"regexp"
	"time"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/tally"
	"example.com/kestrel/internal/shared/limits"
)

// Stage is one milestone of a failover, timed from the fault. Stages overlap, so the time that one
// adds is its distance from the latest before it.
type Stage struct {
	Name string `json:"name"`
	// At is over the affected cells for the first three stages, and over records for the rest.
	At tally.Spread `json:"at_ms"`
	// Floor is the earliest that the TTL and the round trips between the survivors allow.
	Floor tally.Millis `json:"floor_ms"`
}

// What nodes log at each milestone.
const (
	loggedSilent  = "sessions silent"
	loggedLeader  = "became leader"
	loggedExpired = "sessions expired"
)

var milestone = regexp.MustCompile(`(?m)^time=(\S+) level=\S+ msg="(` + loggedSilent + `|` + loggedLeader + `|` + loggedExpired + `)".* (?:group|cell)=(\S+)`)

// breakDown splits the gap of a drill whose one fault silenced controllers.
func (d *Drill) breakDown(summary *check.Summary) []Stage {
	if len(d.run.Faults) != 1 || summary.RecordsMoved == 0 {
		return nil
	}
	fault := d.run.Faults[0]
	affected := map[string]bool{}
	for _, site := range fault.Silenced {
		affected[d.cellOf[d.fleet[site].Name].ID.String()] = true
	}
	// first holds the earliest time of each milestone in each cell.
	first := map[string]map[string]time.Duration{loggedSilent: {}, loggedLeader: {}, loggedExpired: {}}
	for _, node := range d.nodes(without(d.all(), fault.Silenced)) {
		log, _ := os.ReadFile(node.LogFile) // A missing log only leaves milestones out.
		for _, match := range milestone.FindAllSubmatch(log, -1) {
			logged, err := time.Parse(time.RFC3339Nano, string(match[1]))
			at, times, cell := history.At(logged), first[string(match[2])], string(match[3])
			if err == nil && affected[cell] && at > fault.At && at < fault.Healed {
				times[cell] = min(cmp.Or(times[cell], tally.Never), at.Sub(fault.At))
			}
		}
	}
	overCells := func(message string) tally.Spread {
		var times tally.Durations
		for _, at := range first[message] {
			times.Add(at)
		}
		return times.Spread()
	}
	ttl, roundTrip := cmp.Or(d.Workload.TTL, limits.DefaultTTL), d.survivorsRoundTrip()
	if d.Loopback {
		roundTrip = 0
	}
	floor := func(roundTrips int) tally.Millis {
		// The last renewal may have left a whole period before the fault.
		return tally.ToMillis((ttl - limits.RenewalPeriod + time.Duration(roundTrips)*roundTrip).Microseconds())
	}
	return []Stage{
		{"election", overCells(loggedLeader), 0},
		{"detection", overCells(loggedSilent), floor(1)},
		{"expiry committed", overCells(loggedExpired), floor(2)},
		{"values delivered", summary.GrantGap.Spread(), floor(2)},
		{"first write", summary.WriteGap.Spread(), floor(3)},
	}
}
