package backup

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

const (
	// vigilFor is how long a vigil outlasts the last plan, so that the operator has time to read that.
	vigilFor = 15 * time.Minute
	// A witness looks again after vigilPause, and its word is good for freshFor.
	vigilPause = 500 * time.Millisecond
	freshFor   = 5 * time.Second
	// So many sites watch beside the parents' voters: in a small fleet, all.
	maxBystanders = 64
)

var errWatching = refusef("the root's voters must watch the cell for %v first, which outlasts every lease. They have begun: ask this node again after that", goneAfter)

// vigil is an unbroken watch over a cell by several witnesses. One node's probes cannot tell a dead
// site from a broken link, nor one look a dead site from a restart, or that the cell's leases have run out.
type vigil struct {
	silent []string

	mu      sync.Mutex
	until   time.Time
	watches map[string]*watch
	// sign is the last sign of life, and signAt when it was seen.
	sign   string
	signAt time.Time
}

// watch is one witness's unbroken run of answers.
type watch struct{ since, last time.Time }

// checkSilence refuses a recovery until most of the root's voters have watched the cell for
// goneAfter, with no sign of life to them, to the cell's parent, to this node or to a bystander. Its first call starts the watch.
func (k *Keeper) checkSilence(cell directory.Placed, silent []string) error {
	name := fmt.Sprint(cell.ID, silent)
	stored, _ := k.vigils.LoadOrStore(name, &vigil{silent: silent, watches: map[string]*watch{}})
	v := stored.(*vigil)
	judges, _ := k.Caller.Table().Voters(group.Root)
	parents, _ := k.Caller.Table().Voters(cell.Parent)
	quorum := &wire.Quorum{Group: cell.Group, Voters: slices.Concat(cell.Voters, silent), Desired: cell.Desired}

	v.mu.Lock()
	defer v.mu.Unlock()
	v.until = time.Now().Add(vigilFor)
	for _, witness := range slices.Concat(judges, parents, []string{k.Site}, bystanders(k.Topology(), silent)) {
		if v.watches[witness] == nil {
			v.watches[witness] = &watch{}
			go func() {
				for live := true; live; time.Sleep(vigilPause) {
					began := time.Now()
					echo := k.Prober.InspectFrom(context.Background(), witness, quorum)
					live = v.note(witness, began, time.Now(), echo) && !k.Maps.Atlas().Retired(cell.ID)
				}
			}()
		}
	}
	return v.verdict(time.Now(), cell.ID, judges)
}

// bystanders picks sites from each region in turn, the same ones each time.
func bystanders(fleet *topology.Topology, silent []string) (sites []string) {
	for rank := 0; len(sites) < maxBystanders && rank < fleet.SiteCount(); rank++ {
		for _, region := range fleet.Regions {
			if rank < len(region.Sites) && !slices.Contains(silent, region.Sites[rank].Name) {
				sites = append(sites, region.Sites[rank].Name)
			}
		}
	}
	return sites
}

// note takes a witness's answer, or nil, and reports whether it should look again.
func (v *vigil) note(witness string, began, ended time.Time, echo *wire.Echo) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	w := v.watches[witness]
	if echo != nil {
		if began.Sub(w.last) > freshFor/2 {
			w.since = began
		}
		w.last = ended
	}
	if at := slices.IndexFunc(echo.GetHeard(), func(site string) bool { return slices.Contains(v.silent, site) }); at >= 0 {
		v.sign, v.signAt = fmt.Sprintf("%s heard %s", witness, echo.Heard[at]), ended
	} else if echo.GetStatus().GetLeading() {
		v.sign, v.signAt = fmt.Sprintf("%s found it led by %s", witness, echo.Status.Leader), ended
	} else if echo.GetStatus().GetApplied() > 0 && probe.Slack(echo.Status) >= 0 && !changing(echo.Status) {
		v.sign, v.signAt = witness+" found most voters able to renew leases", ended
	}
	if ended.After(v.until) {
		delete(v.watches, witness)
		return false
	}
	return true
}

func (v *vigil) verdict(now time.Time, cell group.ID, judges []string) error {
	if quiet := now.Sub(v.signAt); quiet < goneAfter+freshFor {
		return refusef("a majority of %v could still answer: %s %v ago", cell, v.sign, quiet.Round(time.Second))
	}
	sure := 0
	for _, judge := range judges {
		if w := v.watches[judge]; w != nil && w.last.Sub(w.since) >= goneAfter && now.Sub(w.last) <= freshFor {
			sure++
		}
	}
	if 2*sure <= len(judges) {
		return errWatching
	}
	return nil
}
