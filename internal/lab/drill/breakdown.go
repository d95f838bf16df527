package drill

import (
	"cmp"
	"os"
	"regexp"
	"time"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/load"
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

var milestoneLine = regexp.MustCompile(`(?m)^time=(\S+) level=\S+ msg="(` + loggedSilent + `|` + loggedLeader + `|` + loggedExpired + `)".* (?:group|cell)=(\S+)`)

// milestone is one such line of a node's log.
type milestone struct {
	Site, Message, Cell string
	At                  history.Time
}

func readMilestones(nodes []*launch.Site) (found []milestone) {
	for _, node := range nodes {
		log, _ := os.ReadFile(node.LogFile) // A missing log only leaves milestones out.
		for _, match := range milestoneLine.FindAllSubmatch(log, -1) {
			if logged, err := time.Parse(time.RFC3339Nano, string(match[1])); err == nil {
				found = append(found, milestone{node.Name, string(match[2]), string(match[3]), history.At(logged)})
			}
		}
	}
	return found
}

// breakDown splits the gap of a drill whose one fault silenced controllers. The round trip is that between the survivors.
func (l *layout) breakDown(summary *check.Summary, milestones []milestone, workload load.Workload, roundTrip time.Duration) []Stage {
	if len(summary.Run.Faults) != 1 || summary.RecordsMoved == 0 {
		return nil
	}
	fault := summary.Run.Faults[0]
	affected, silenced := map[string]bool{}, map[string]bool{}
	for _, site := range fault.Silenced {
		name := l.fleet[site].Name
		affected[l.cellOf[name].ID.String()], silenced[name] = true, true
	}
	// first holds the earliest time of each milestone in each cell.
	first := map[string]map[string]time.Duration{loggedSilent: {}, loggedLeader: {}, loggedExpired: {}}
	for _, m := range milestones {
		if times := first[m.Message]; times != nil && affected[m.Cell] && !silenced[m.Site] && m.At > fault.At && m.At < fault.Healed {
			times[m.Cell] = min(cmp.Or(times[m.Cell], tally.Never), m.At.Sub(fault.At))
		}
	}
	overCells := func(message string) tally.Spread {
		var times tally.Durations
		for _, at := range first[message] {
			times.Add(at)
		}
		return times.Spread()
	}
	if fault.Crashed {
		// Nobody waits for a TTL: one commit could end the session and deal its records.
		return []Stage{
			{"values delivered", summary.GrantGap.Spread(), millis(roundTrip)},
			{"first write", summary.WriteGap.Spread(), millis(2 * roundTrip)},
		}
	}
	ttl := cmp.Or(workload.TTL, limits.DefaultTTL)
	// The last renewal may have left a whole period before the fault. A cell may deal early, but heirs must wait.
	over := ttl - limits.RenewalPeriod
	// The second sponsor is in another region.
	dealt := over + roundTrip - limits.MostEmbargo
	delivered := max(over, dealt+roundTrip)
	return []Stage{
		{"election", overCells(loggedLeader), 0},
		{"detection", overCells(loggedSilent), millis(dealt)},
		{"expiry committed", overCells(loggedExpired), millis(dealt + roundTrip)},
		{"values delivered", summary.GrantGap.Spread(), millis(delivered)},
		{"first write", summary.WriteGap.Spread(), millis(delivered + roundTrip)},
	}
}
