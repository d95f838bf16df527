package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/wire"
)

// cellPatience is how long a cell has to answer before it is taken to lack a majority. It outlasts
// an election.
const cellPatience = 4 * time.Second

// account is what one cell says of its homes.
type account struct {
	directory.Placed
	// stats is nil if the cell has neither a majority nor a survivor.
	stats *wire.Stats
	// silence is why the cell did not answer. The rest then says what its sites did.
	silence  error
	echoes   map[string]*wire.Echo
	survivor string

	indexed sync.Once
	byName  map[string]*wire.HomeState
}

func (a *account) home(name string) *wire.HomeState {
	if a == nil {
		return nil
	}
	a.indexed.Do(func() {
		a.byName = map[string]*wire.HomeState{}
		for _, home := range a.stats.GetHomes() {
			a.byName[home.Name] = home
		}
	})
	return a.byName[name]
}

// opening names a site whose replica looks empty only because it is still being read, if there is one.
func (a *account) opening() string {
	for site, echo := range a.echoes {
		if echo.Status.GetOpening() {
			return site
		}
	}
	return ""
}

// checkSurvivor refuses to pass over a disk for one that may be another cluster's.
func (a *account) checkSurvivor() error {
	for site, echo := range a.echoes {
		if site != a.survivor && echo.Status.GetApplied() > 0 && !echo.Status.Witness && a.echoes[a.survivor].Status.Unconfirmed {
			return refusef("the best replica of %v is at %s, and nothing shows that its disk, from release 0.3.0, is this cluster's: "+
				"run admin vouch for that site if it is, and empty it if not", a.ID, a.survivor)
		}
	}
	return nil
}

// survey is the accounts of all cells. They are not of one moment, but all are from after it began.
type survey struct {
	// realms has each home's, once one has been asked for.
	realms     map[string]string
	realmsRead sync.Once
	atlas      directory.Atlas
	accounts   map[group.ID]*account
	holders    claims
}

// survey asks every cell. With salvage, the best replica answers for a cell without a majority.
func (k *Keeper) survey(ctx context.Context, salvage bool) (*survey, error) {
	s := &survey{atlas: k.Maps.Atlas(), accounts: map[group.ID]*account{}}
	if !s.atlas.Complete() {
		return nil, refusef("this node has no map of the cluster yet")
	}
	replicas := sync.OnceValues(func() (map[group.ID][]string, []string) { return k.findReplicas(ctx) })
	unasked := s.atlas.Cells()
	if salvage {
		for _, id := range s.atlas.Unmapped() {
			found, silent := replicas()
			unasked = append(unasked, k.placeUnmapped(s.atlas, id, slices.Concat(found[id], silent)))
		}
	}
	for ; len(unasked) > 0; unasked = s.unmapped() {
		for _, placed := range unasked {
			s.accounts[placed.ID] = &account{Placed: placed}
		}
		if err := each(unasked, func(_ int, placed directory.Placed) error {
			return k.ask(ctx, s.accounts[placed.ID], salvage, replicas)
		}); err != nil {
			return nil, err
		}
	}
	s.findHolders()
	return s, ctx.Err()
}

// findReplicas asks every site.
func (k *Keeper) findReplicas(ctx context.Context) (found map[group.ID][]string, silent []string) {
	var sites []string
	for site := range k.Topology().Sites() {
		sites = append(sites, site.Name)
	}
	return k.Prober.FindReplicas(ctx, sites)
}

// unmapped lists the cells that homes have moved to and that the cached maps lack.
func (s *survey) unmapped() []directory.Placed {
	found := map[group.ID]directory.Placed{}
	for _, a := range s.accounts {
		for _, home := range a.stats.GetHomes() {
			if id := group.ID(home.Target); len(home.TargetVoters) > 0 && s.accounts[id] == nil && !s.atlas.Retired(id) {
				found[id] = directory.Placed{ID: id, Region: a.Region, Quorum: &wire.Quorum{Group: home.Target, Voters: home.TargetVoters}}
			}
		}
	}
	return slices.Collect(maps.Values(found))
}

func (k *Keeper) ask(ctx context.Context, a *account, salvage bool, replicas func() (map[group.ID][]string, []string)) error {
	if voters, _ := k.Caller.Table().Voters(a.ID); len(voters) == 0 {
		k.Caller.Table().Suggest(a.ID, a.Voters)
	}
	for sites := a.Quorum; salvage; {
		sighting := k.Prober.Inspect(ctx, sites)
		a.echoes, salvage = sighting.Echoes, !sighting.Status.GetLeading()
		if sites == a.Quorum && salvage {
			// A former voter keeps its replica until a later one dismisses it, and that may be the newest.
			if found, _ := replicas(); len(found[a.ID]) > 0 {
				sites = &wire.Quorum{Group: a.Group, Voters: a.Voters, Desired: slices.Concat(a.Desired, found[a.ID])}
				continue
			}
		}
		if a.opening() == "" {
			break
		}
		if time.Sleep(sweepPause); ctx.Err() != nil {
			return refusef("%s is still opening its replica of %v", a.opening(), a.ID)
		}
	}
	if _, err := checkGone(a); salvage && err == nil {
		a.silence = refusef("%v has no majority", a.ID)
	} else {
		patience, cancel := context.WithTimeout(ctx, cellPatience)
		defer cancel()
		if a.stats, a.silence = k.Caller.Stats(patience, a.ID, ""); a.silence == nil || !salvage {
			return a.silence
		}
	}
	// As in an election, the most up-to-date log has every committed entry that the others have.
	for _, site := range slices.Sorted(maps.Keys(a.echoes)) {
		status, best := a.echoes[site].Status, a.echoes[a.survivor].GetStatus()
		if status.GetApplied() > 0 && !status.Witness && cmp.Or(cmp.Compare(status.LastTerm, best.GetLastTerm()), cmp.Compare(status.LastIndex, best.GetLastIndex())) > 0 {
			a.survivor = site
		}
	}
	if a.survivor == "" {
		return nil
	}
	if err := a.checkSurvivor(); err != nil {
		return err
	}
	v, err := k.openView(ctx, a.ID, a.survivor)
	if err == nil {
		a.stats, err = lease.ReadHomes(v.cursor(ctx))
	}
	return err
}

// answers reports whether the cell has a majority.
func (s *survey) answers(cell group.ID) bool {
	return s.accounts[cell] != nil && s.accounts[cell].silence == nil
}

// silent reports whether the cell is known, and has no majority.
func (s *survey) silent(cell group.ID) bool { return s.accounts[cell] != nil && !s.answers(cell) }

// unheard lists the cells that are not retired and have not answered: those of the maps, and any other that a home is said to be in.
func (s *survey) unheard() []group.ID {
	cells := slices.Collect(maps.Keys(s.accounts))
	for _, h := range s.holders {
		cells = append(cells, h.cell)
	}
	slices.Sort(cells)
	return slices.DeleteFunc(slices.Compact(cells), func(id group.ID) bool { return s.answers(id) || s.atlas.Retired(id) })
}

// fence is the highest that the root and the cells know of.
func (s *survey) fence() uint64 {
	fence := s.atlas.Root().FenceFloor
	for _, a := range s.accounts {
		fence = max(fence, a.stats.GetFence())
	}
	return fence
}

// region names the region of a home's cell or, if that is unknown, the one that the root gave it to.
func (s *survey) region(home string) string {
	if a := s.accounts[s.holders[home].cell]; a != nil {
		return a.Region
	}
	root := s.atlas.Root()
	return directory.Region(root, group.ID(directory.Home(root, home).GetGroup())).GetName()
}

// homes lists, in the order of their keys, the homes whose holders match.
func (s *survey) homes(match func(name string, h holder) bool) (names []string) {
	for name, h := range s.holders {
		if match(name, h) {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(a+"/", b+"/") })
	return names
}
