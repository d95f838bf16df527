package drill

import (
	"context"
	"fmt"
	"strings"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// loadShowsAfter is how long traffic runs before stewards have measured it. Until then their rest says nothing.
	loadShowsAfter = 20 * time.Second
	restPoll       = 2 * time.Second
	// A fleet of restsFrom bytes may have cells to split, which takes minutes on narrow links. A record counts as recordBytes and its value.
	restsFrom, recordBytes, longRest = 512 << 20, 1 << 10, 10 * time.Minute
)

// UsualRestLimit is the RestLimit for a drill on one machine. A small fleet is founded as it will stay, and need not be waited for.
func (o Options) UsualRestLimit() time.Duration {
	if int64(o.Workload.Records)*int64(o.Workload.ValueBytes+recordBytes) < restsFrom {
		return 0
	}
	return longRest
}

// Rest is how the wait for a fleet's rest ended. A fleet is at rest if no split, repair, or move of a home or a voter
// is under way or due.
type Rest struct {
	// Seconds runs from the start of the traffic.
	Seconds float64 `json:"waited_s"`
	// Left has what the fleet still had to do, if the wait ran out.
	Left []string `json:"left,omitempty"`
	// Doubts counts those of the set-up and the wait, which the drill's own count leaves out.
	Doubts int64 `json:"doubts"`
	// Forecast is what the last status said of the first region's loss, and Voters those of that region's cells.
	Forecast string              `json:"forecast,omitempty"`
	Voters   map[string][]string `json:"voters,omitempty"`
}

func (r *Rest) rows() []Row {
	if r == nil {
		return nil
	}
	rows := []Row{{"At rest", fmt.Sprintf("after %v s and %d doubts", r.Seconds, r.Doubts)}}
	if len(r.Left) > 0 {
		rows = []Row{{"Not at rest", fmt.Sprintf("after %v s and %d doubts: %s", r.Seconds, r.Doubts, strings.Join(r.Left, "; "))}}
	}
	if r.Forecast != "" {
		rows = append(rows, Row{"Forecast", r.Forecast})
	}
	return rows
}

// note keeps what a status says of the first region.
func (r *Rest) note(status *kestrelv1.StatusResponse) {
	if len(status.GetRegions()) == 0 {
		return
	}
	first := status.Regions[0]
	if forecast := first.Forecast; forecast != nil {
		r.Forecast = fmt.Sprintf("%.1f s for the loss of %s: %s", float64(forecast.FailoverMs)/1000, first.Name, overview.Why(forecast))
	}
	r.Voters = map[string][]string{}
	for _, g := range status.Groups {
		if g.Kind == kestrelv1.GroupStatus_CELL && g.Region == first.Name {
			r.Voters[g.Name] = g.Voters
		}
	}
}

// votersOf is a cell's voters when the wait ended, or else its founders.
func (r *Rest) votersOf(cell placement.Group) []string {
	if r == nil || r.Voters[cell.ID.String()] == nil {
		return cell.Voters
	}
	return r.Voters[cell.ID.String()]
}

// awaitRest asks a node for the fleet's status until the fleet is at rest, or its traffic has run for the limit.
func awaitRest(ctx context.Context, operator *client.Client, began time.Time, limit time.Duration, progress func(string, ...any)) *Rest {
	rest := &Rest{Left: []string{"the wait was cut short"}}
	for live := sleep.Until(ctx, began.Add(min(loadShowsAfter, limit))); live; live = sleep.For(ctx, restPoll) {
		asking, cancel := context.WithTimeout(ctx, limits.RequestTimeout)
		status, err := kestrelv1.NewAdminClient(operator.Conn()).Status(asking, &kestrelv1.StatusRequest{})
		cancel()
		rest.note(status)
		if rest.Left = unrest(status); err != nil {
			rest.Left = []string{fmt.Sprintf("there is no status: %v", err)}
		}
		if len(rest.Left) == 0 || time.Since(began) >= limit {
			break
		}
		progress("waiting for rest: %s", strings.Join(rest.Left, "; "))
	}
	rest.Seconds = time.Since(began).Round(100 * time.Millisecond).Seconds()
	return rest
}

// unrest lists what a fleet still has to do.
func unrest(status *kestrelv1.StatusResponse) (left []string) {
	for _, region := range status.GetRegions() {
		if region.VotersToMove > 0 {
			left = append(left, fmt.Sprintf("%s has voters to move in %d cells", region.Name, region.VotersToMove))
		}
		if region.CellsToAdd > 0 {
			left = append(left, fmt.Sprintf("%s has %d cells to add", region.Name, region.CellsToAdd))
		}
		if region.HomesToMove > 0 {
			left = append(left, fmt.Sprintf("%s has %d homes to move", region.Name, region.HomesToMove))
		}
		if due := region.VotersToMove + region.CellsToAdd + region.HomesToMove; due == 0 && (!region.Placed || !region.Arranged) {
			left = append(left, region.Name+" has not been measured")
		}
	}
	return left
}
