package steward

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/disk/store"
	"example.com/kestrel/internal/shared/durable"
	"example.com/kestrel/internal/wire"
)

// Genesis founds a formatted disk's replicas of a new cluster's groups. A disk founds only a group whose charter names it:
//
//   - The root's charter is the incarnation, a digest of the IDs of all its founders' disks. A disk takes one incarnation in its life.
//   - Every other group's is in the root's map. The root writes it once, when it has heard the ID of each founder's disk.
//
// A founder of the root whose disk is replaced after some have agreed is like any voter with a lost disk. The others find their own
// in the digest by the disks that were offered earlier, and the new one joins them empty. That needs most of the named disks in
// unbroken use, since any commit of the root would then be on one of them.
//
// No charter names a disk that is formatted later, so silence and empty disks prove nothing and need not be judged.
// Only new disks at all the root's founders make a second root, and its nodes talk to none of the first. See models/founding.pml.
type Genesis struct {
	dataDir string
	disk    uint64
	seeds   []directory.Seed
	// undecided holds the groups that the disk may yet found.
	undecided sync.Map
}

// NewGenesis prepares to found a site's groups, if its data directory has been formatted and has an ID.
func NewGenesis(site, dataDir string, disk uint64, founding []*wire.Map) *Genesis {
	g := &Genesis{dataDir: dataDir, disk: disk}
	if disk == 0 || !datadir.Formatted(dataDir) || !directory.CanFound(founding) {
		return g
	}
	for _, seed := range directory.Seeds(founding) {
		if slices.Contains(seed.Voters, site) {
			g.seeds = append(g.seeds, seed)
			g.undecided.Store(seed.ID, true)
		}
	}
	return g
}

// Attach has a founder of the root exchange the founders' disks with the others, until the root has run. It comes before the first probe.
func (g *Genesis) Attach(s *Steward) {
	rootless := func() bool { return s.Maps.Atlas().Root().GetIncarnation() == 0 }
	founders := s.Maps.Atlas().Quorum(group.Root).GetVoters()
	if g.disk == 0 || !rootless() || !slices.Contains(founders, s.Site) {
		return
	}
	known := loadOffers(g.dataDir, founders)
	s.Prober.Offers = func(heard ...*wire.FounderDisk) []*wire.FounderDisk {
		if !rootless() {
			return nil
		}
		if err := known.note(append(heard, &wire.FounderDisk{Site: s.Site, Id: g.disk})...); err != nil {
			s.Log.Warn("cannot save the IDs of the founders' disks", "error", err)
		}
		return known.all()
	}
}

// Awaits reports whether the disk may yet found a group. Until then it must start no empty replica of it. The first election
// needs an answer from every founder, so a group then holds nothing before all have its state.
func (g *Genesis) Awaits(id group.ID) bool {
	_, undecided := g.undecided.Load(id)
	return undecided
}

// Run waits, without a limit, until each of the groups has a charter. Adopt offers the node an incarnation, and
// reports whether that is the one that it has.
func (g *Genesis) Run(ctx context.Context, s *Steward, adopt func(incarnation uint64) bool) error {
	var all errgroup.Group
	for _, seed := range g.seeds {
		all.Go(func() error {
			defer g.undecided.Delete(seed.ID)
			var named bool
			if seed.ID == group.Root {
				named = slices.Contains(s.agreeOnRoot(ctx, seed.Voters, adopt), g.disk)
			} else {
				named = slices.Contains(s.awaitCharter(ctx, seed.ID), g.disk)
			}
			if ctx.Err() != nil {
				return ctx.Err()
			}
			// A node that restarts while it waits for one group must not found another for the second time.
			if !named || s.Host.Ended(seed.ID) || s.Maps.Atlas().Quorum(seed.ID).GetMembersIndex() > 0 {
				s.Log.Info("the group has been founded already; any replica here catches up from it", "group", seed.ID.String())
				return nil
			}
			return s.Host.FoundWithAll(seed.ID, seed.Voters, seed.Commands)
		})
	}
	g.seeds = nil
	if err := all.Wait(); err != nil {
		return err
	}
	if err := os.Remove(filepath.Join(g.dataDir, datadir.Genesis)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for live := true; live; _, live = pause(ctx, lastFounderPause, nil) {
		if err := durable.Sync(g.dataDir); !store.IsFull(err) {
			return err
		}
	}
	return ctx.Err()
}

// agreeOnRoot returns the disks that the node's incarnation names, or nil if the root's map shows first that it has been founded.
func (s *Steward) agreeOnRoot(ctx context.Context, founders []string, adopt func(uint64) bool) (named []uint64) {
	since := time.Now()
	s.canvass(ctx, group.Root, founders, func(r roll) bool {
		if s.Maps.Atlas().Root().GetIncarnation() != 0 {
			return true
		}
		// The disks are saved before the incarnation that names them.
		offered := s.Prober.Offers(r.offered...)
		if r.disks != nil && adopt(incarnationOf(r.disks)) {
			named = r.disks
			return true
		}
		if len(r.silent) > 0 || s.Incarnation() == 0 {
			since = time.Now()
			return false
		}
		if disks := namedBy(s.Incarnation(), founders, offered); r.keepsMostOf(disks) {
			named = disks
			return true
		}
		if time.Since(since) >= founderReminder {
			since = time.Now()
			s.Log.Error(replacedDisk)
		}
		return false
	})
	return named
}

// incarnationOf is even and has its highest bit set, like every incarnation of a cluster that has never run 0.3.0.
func incarnationOf(disks []uint64) uint64 {
	var ids []byte
	for _, disk := range disks {
		ids = binary.BigEndian.AppendUint64(ids, disk)
	}
	digest := sha256.Sum256(ids)
	return binary.BigEndian.Uint64(digest[:])&^1 | 1<<63
}

// awaitCharter returns the disks that may found a group. A charter never changes, so a stale map is as good as any.
func (s *Steward) awaitCharter(ctx context.Context, id group.ID) []uint64 {
	news := s.Maps.Watch()
	for live := true; live; {
		atlas := s.Maps.Atlas()
		if charter := directory.CharterOf(atlas.Root(), id); charter == nil || len(charter.Disks) > 0 || atlas.Retired(id) {
			return charter.GetDisks()
		}
		var woken bool
		if woken, live = pause(ctx, founderReminder, news); !woken && live {
			s.Log.Warn("waiting to found a group until the root runs and has heard from all its founders", "group", id.String())
		}
	}
	return nil
}
