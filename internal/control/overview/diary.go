package overview

import (
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
)

// maxIncidents is how many incidents a node remembers. Older ones are dropped.
const maxIncidents = 100

// diary turns the differences between successive looks into incidents.
type diary struct {
	lookedAt time.Time
	leaders  map[string]string
	// totals holds each cell's failovers and their records.
	totals    map[string][2]float64
	incidents []*kestrelv1.Incident
}

// note takes a look that started at the given time, and returns the incidents, newest first.
func (d *diary) note(started time.Time, groups []*kestrelv1.GroupStatus) []*kestrelv1.Incident {
	if started.Before(d.lookedAt) {
		return d.incidents
	}
	if d.leaders == nil {
		d.leaders, d.totals = map[string]string{}, map[string][2]float64{}
	}
	d.lookedAt = started
	var failovers, elections []*kestrelv1.Incident
	for _, g := range groups {
		incident := func(format string, args ...any) *kestrelv1.Incident {
			return &kestrelv1.Incident{SeenAt: started.UTC().Format(time.RFC3339), Group: g.Name, What: fmt.Sprintf(format, args...)}
		}
		if before, known := d.totals[g.Name]; g.HasCounts && g.Failovers >= before[0] {
			d.totals[g.Name] = [2]float64{g.Failovers, g.FailoverRecords}
			if known && g.Failovers > before[0] {
				failovers = append(failovers, incident("failover of %s with %s",
					Count(int(g.Failovers-before[0]), "session"), Count(int(g.FailoverRecords-before[1]), "record")))
			}
		}
		switch before, known := d.leaders[g.Name]; {
		case !known || before == g.Leader:
		case g.Leader == "":
			elections = append(elections, incident("lost its leader %s", before))
		default:
			elections = append(elections, incident("now led by %s", g.Leader))
		}
		d.leaders[g.Name] = g.Leader
	}
	all := slices.Concat(failovers, elections, d.incidents)
	d.incidents = all[:min(len(all), maxIncidents)]
	return d.incidents
}
