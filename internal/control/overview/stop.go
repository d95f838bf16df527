package overview

import (
	"context"
	"fmt"
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

// StatusBeforeStop is Status with a verdict on stopping some sites together. It shares no look, since one
// that began earlier may count a site that the caller has just stopped.
func (o *Observer) StatusBeforeStop(ctx context.Context, region string, stopping map[string]bool, restart bool) (*kestrelv1.StatusResponse, error) {
	o.beforeStop.Lock()
	defer o.beforeStop.Unlock()
	if ctx.Err() != nil {
		return nil, fmt.Errorf("%w: this node is busy with other such questions", route.ErrRefused)
	}
	sites := sample(o.Topology(), region)
	for _, placed := range o.Maps.Atlas().Groups() {
		if members := slices.Concat(placed.Voters, placed.Desired); anyOf(members, stopping) {
			sites = append(sites, members...)
		}
	}
	slices.Sort(sites)
	s := o.look(slices.Compact(sites))
	obstacles := quorumObstacles(s, stopping)
	if !restart {
		obstacles = append(obstacles, workObstacles(s, stopping)...)
	}
	status := describe(s)
	status.Stop = &kestrelv1.StopVerdict{Safe: len(obstacles) == 0, Obstacles: obstacles}
	return status, nil
}

func anyOf(sites []string, set map[string]bool) bool {
	return slices.ContainsFunc(sites, func(site string) bool { return set[site] })
}

// obstacles is why some sites should not stop.
type obstacles []string

func (o *obstacles) add(names []string, format string) {
	if len(names) > 0 {
		*o = append(*o, fmt.Sprintf(format, list(names)))
	}
}

// quorumObstacles names the groups that are not known to keep a majority without some sites.
func quorumObstacles(s *survey, stopping map[string]bool) (found obstacles) {
	var unseen, short []string
	for _, g := range s.groups {
		// While voters change, the old and the new each need a majority.
		voters, desired := probe.Voters(g.Status), g.Status.GetDesired().GetSites()
		sets := [][]string{voters, settledVoters(g.Status), desired, g.Desired}
		switch {
		case !g.Status.GetLeading() || g.unread:
			// Its voters may not be those of the maps, and a parent may have groups that they lack.
			unseen = append(unseen, g.ID.String())
		case !anyOf(slices.Concat(sets...), stopping):
		case slices.ContainsFunc(sets, func(set []string) bool { return !g.keepsMajority(set, stopping) }):
			short = append(short, g.ID.String())
		}
	}
	if !s.atlas.Complete() {
		found = append(found, "This site has no map of the whole fleet yet.")
	}
	found.add(unseen, "No leader answers for %s.")
	found.add(short, "Too few working voters would be left in %s.")
	return found
}

// settledVoters leaves out those whose change has yet to end.
func settledVoters(status *wire.ReplicaStatus) (sites []string) {
	for _, peer := range status.GetPeers() {
		if peer.Voter && !peer.Joining {
			sites = append(sites, peer.Site)
		}
	}
	return sites
}

// keepsMajority counts a voter only on its own word and its leader's. A leader takes a moment to miss one that has stopped.
func (g surveyed) keepsMajority(voters []string, stopping map[string]bool) bool {
	left := 0
	for _, site := range probe.Able(g.Status) {
		own := g.Echoes[site].GetStatus()
		if slices.Contains(voters, site) && !stopping[site] && own.GetStanding() && !own.Lagging {
			left++
		}
	}
	return len(voters) == 0 || 2*left > len(voters)
}

// workObstacles names what would have to fail over if some sites stopped without a word.
func workObstacles(s *survey, stopping map[string]bool) (found obstacles) {
	var led, uncounted, owners, moving []string
	var homes []*wire.HomeState
	held := 0
	for _, g := range s.groups {
		if !g.Status.GetLeading() {
			continue
		}
		if stopping[g.Status.Leader] {
			led = append(led, g.ID.String())
		}
		if g.ID.IsCell() && !g.Creating && g.stats == nil {
			uncounted = append(uncounted, g.ID.String())
		}
		for _, attached := range g.stats.GetControllers() {
			if c := attached.Controller; attached.Held > 0 && stopping[c.BaseSite()] {
				held += int(attached.Held)
				owners = append(owners, c.Name+"@"+c.Site)
			}
		}
		homes = append(homes, g.stats.GetHomes()...)
	}
	for _, home := range homes {
		if home.Phase == wire.HomeState_FROZEN {
			moving = append(moving, home.Name)
		}
	}
	if route.MissedHomes(homes) > 0 && len(uncounted) == 0 {
		moving = append(moving, "one that no cell has counted")
	}
	slices.Sort(owners)
	found.add(led, "They lead %s, where writes would wait for an election: drain them first.")
	found.add(slices.Compact(owners), "Their controllers hold "+Count(held, "record")+" (%s): drain them first.")
	found.add(uncounted, "No count of records came from %s.")
	found.add(moving, "The records of moving homes are not counted: %s.")
	return found
}
