package steward

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/disk/store"
	"example.com/kestrel/internal/shared/durable"
	"example.com/kestrel/internal/wire"
)

const (
	// A founder is asked again after a pause that grows from the first of these to the second.
	firstFounderPause, lastFounderPause = 50 * time.Millisecond, time.Second
	// A site that waits to found a group says so this often.
	founderReminder = 10 * time.Second
	// A founder meets this many other sites first.
	maxWitnesses = 5
)

// Genesis founds the site's replicas of a new cluster's groups, if its data directory was formatted.
// Running reports whether the node has met a site which knows that the cluster's root has had a leader.
// Later lists the sites that have been added since the founding maps were made. Only they may remember it.
func (s *Steward) Genesis(ctx context.Context, dataDir string, founding []*wire.Map, later []string, running func() bool) error {
	marker := filepath.Join(dataDir, datadir.Genesis)
	if _, err := os.Stat(marker); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var all errgroup.Group
	charters := directory.Charters(founding)
	added := panels(s.Topology(), s.Site, later)
	for i, charter := range charters {
		if !slices.Contains(charter.Voters, s.Site) {
			continue
		}
		s.founding.Store(charter.ID, true)
		all.Go(func() error {
			defer s.founding.Delete(charter.ID)
			switch isNew, err := s.isNew(ctx, charter, witnesses(slices.Concat(charters[i+1:], charters[:i]), charter), added, parentOf(founding, charter.ID), running); {
			case err != nil:
				return err
			case isNew:
				return s.Host.Found(charter.ID, charter.Voters, charter.Commands)
			}
			s.Log.Info("the group is already in use; catching up from it instead of founding it", "group", charter.ID.String())
			return nil
		})
	}
	if err := all.Wait(); err != nil {
		return err
	}
	if err := os.Remove(marker); err != nil {
		return err
	}
	for live := true; live; _, live = pause(ctx, lastFounderPause, nil) {
		if err := durable.Sync(dataDir); !store.IsFull(err) {
			return err
		}
	}
	return ctx.Err()
}

// panels picks the later sites that a founder asks: a few of all, and a few of those in other regions,
// since its own region may have lost its disks with it.
func panels(fleet *topology.Topology, founder string, later []string) (picked [][]string) {
	far := slices.DeleteFunc(slices.Clone(later), func(site string) bool { return fleet.RegionOf(site) == fleet.RegionOf(founder) })
	for _, sites := range [][]string{later, far} {
		var panel []string
		for i := range min(len(sites), maxWitnesses) {
			panel = append(panel, sites[i*len(sites)/min(len(sites), maxWitnesses)])
		}
		picked = append(picked, panel)
	}
	return picked
}

// halfMet reports whether at least half of each panel has answered.
func halfMet(panels [][]string, unmet []string) bool {
	return !slices.ContainsFunc(panels, func(panel []string) bool {
		met := slices.DeleteFunc(slices.Clone(panel), func(site string) bool { return slices.Contains(unmet, site) })
		return 2*len(met) < len(panel)
	})
}

// witnesses picks sites that found the next groups, so that no site of a large fleet is asked by all.
func witnesses(charters []directory.Charter, own directory.Charter) (sites []string) {
	for _, charter := range charters {
		for _, site := range charter.Voters {
			if len(sites) < maxWitnesses && !slices.Contains(own.Voters, site) && !slices.Contains(sites, site) {
				sites = append(sites, site)
			}
		}
	}
	return sites
}

func parentOf(founding []*wire.Map, id group.ID) group.ID {
	return group.ID(founding[slices.IndexFunc(founding, func(m *wire.Map) bool { return directory.Quorum(m, id) != nil })].Group)
}

// isNew waits, without a limit, until one founder says that the group is in use, or all say that it
// is not and a majority would found it. A replaced disk that was formatted by mistake must stay
// empty: with the founding state it would count in a recovery election as a disk that remembers.
//
// All founders may have lost their disks. So if the witnesses show that the cluster is running, the parent decides.
// If the fleet has grown, it counts as not running only once half of each panel of added sites has answered.
func (s *Steward) isNew(ctx context.Context, charter directory.Charter, witnesses []string, panels [][]string, parent group.ID, running func() bool) (bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		site string
		past wire.Echo_Past
	}
	answers := make(chan answer)
	poll := func(site string, ask func() wire.Echo_Past) {
		for wait := firstFounderPause; ctx.Err() == nil; wait = min(wait+wait/4, lastFounderPause) {
			select {
			case answers <- answer{site, ask()}:
				pause(ctx, wait, nil)
			case <-ctx.Done():
			}
		}
	}
	added := slices.Compact(slices.Sorted(slices.Values(slices.Concat(panels...))))
	for _, site := range slices.Concat(charter.Voters, witnesses, added) {
		go poll(site, func() wire.Echo_Past { return s.Prober.AskPast(ctx, site, charter.ID) })
	}
	const byParent = ""
	askParent := sync.OnceFunc(func() { go poll(byParent, func() wire.Echo_Past { return s.pastByParent(ctx, parent, charter.ID) }) })
	silent, unwilling, unmet := slices.Clone(charter.Voters), slices.Clone(charter.Voters), slices.Clone(witnesses)
	unmetAdded := slices.Clone(added)
	reminder := time.NewTicker(founderReminder)
	defer reminder.Stop()
	for allowed := false; ; {
		first := halfMet(panels, unmetAdded) && !running()
		if len(silent) == 0 && 2*len(unwilling) < len(charter.Voters) && len(unmet) <= (len(witnesses)+1)/2 && (allowed || first) {
			return true, nil
		}
		// Also while founders are unwilling: they may be those that have asked the parent already.
		if running() {
			askParent()
		}
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case <-reminder.C:
			s.Log.Warn("waiting to found a group until all its founders answer and most are formatted, and in a running cluster until its parent agrees",
				"group", charter.ID.String(), "silent", slices.Concat(silent, unmet, unmetAdded), "not_founding", unwilling, "already_founded", running())
		case got := <-answers:
			answered := func(site string) bool { return site == got.site }
			switch got.past {
			case wire.Echo_USED:
				return false, nil
			case wire.Echo_UNKNOWN:
				continue
			case wire.Echo_FOUNDING:
				unwilling = slices.DeleteFunc(unwilling, answered)
			case wire.Echo_BLANK:
			}
			silent, unmet, allowed = slices.DeleteFunc(silent, answered), slices.DeleteFunc(unmet, answered), allowed || got.site == byParent
			unmetAdded = slices.DeleteFunc(unmetAdded, answered)
		}
	}
}

// pastByParent relies on a parent recording each group's membership when it first sees a leader.
func (s *Steward) pastByParent(ctx context.Context, parent, id group.ID) wire.Echo_Past {
	if id == group.Root {
		return wire.Echo_USED
	}
	step, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	current, err := s.Maps.Read(step, parent)
	if err != nil {
		// A region's quorum may itself be waiting for a founder, and then has seen nothing.
		if parent != group.Root && s.pastByParent(ctx, group.Root, parent) == wire.Echo_BLANK {
			return wire.Echo_BLANK
		}
		return wire.Echo_UNKNOWN
	}
	if quorum := directory.Quorum(current, id); quorum == nil || quorum.MembersIndex > 0 {
		return wire.Echo_USED
	}
	return wire.Echo_BLANK
}

// past is this site's answer to a founder.
func (s *Steward) past(id group.ID) wire.Echo_Past {
	_, founding := s.founding.Load(id)
	status := &wire.ReplicaStatus{}
	for _, local := range s.Host.Replicas() {
		if local.Group == uint64(id) {
			status = local
		}
	}
	// A replica leaves its tombstone before it leaves the list, so the list is read first.
	switch {
	case status.LastIndex > 1 || s.Host.Ended(id):
		return wire.Echo_USED
	case status.Opening:
		return wire.Echo_UNKNOWN
	case status.LastIndex == 1 || founding:
		return wire.Echo_FOUNDING
	}
	return wire.Echo_BLANK
}
