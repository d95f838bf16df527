package steward

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/disk/wal"
	"example.com/kestrel/internal/wire"
)

const (
	// A founder is asked again after a pause that grows from the first of these to the second.
	firstFounderPause, lastFounderPause = 50 * time.Millisecond, time.Second
	// A site that waits to found a group says so this often.
	founderReminder = 10 * time.Second
)

// Genesis founds the site's replicas of a new cluster's groups, if its data directory was formatted.
func (s *Steward) Genesis(ctx context.Context, dataDir string, founding []*wire.Map) error {
	marker := filepath.Join(dataDir, datadir.Genesis)
	if _, err := os.Stat(marker); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var all errgroup.Group
	for _, charter := range directory.Charters(founding) {
		if !slices.Contains(charter.Voters, s.Site) {
			continue
		}
		s.founding.Store(charter.ID, true)
		all.Go(func() error {
			defer s.founding.Delete(charter.ID)
			switch isNew, err := s.isNew(ctx, charter); {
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
	return wal.Sync(dataDir)
}

// isNew waits, without a limit, until one founder says that the group is in use, or all say that it
// is not and a majority would found it. A replaced disk that was formatted by mistake must stay
// empty: with the founding state it would count in a recovery election as a disk that remembers.
func (s *Steward) isNew(ctx context.Context, charter directory.Charter) (bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		site string
		past wire.Echo_Past
	}
	answers := make(chan answer)
	for _, site := range charter.Voters {
		go func() {
			for wait := firstFounderPause; ctx.Err() == nil; wait = min(wait+wait/4, lastFounderPause) {
				select {
				case answers <- answer{site, s.Prober.AskPast(ctx, site, charter.ID)}:
					pause(ctx, wait, nil)
				case <-ctx.Done():
				}
			}
		}()
	}
	silent, unwilling := slices.Clone(charter.Voters), slices.Clone(charter.Voters)
	reminder := time.NewTicker(founderReminder)
	defer reminder.Stop()
	for len(silent) > 0 || 2*len(unwilling) >= len(charter.Voters) {
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case <-reminder.C:
			s.Log.Warn("waiting to found a group until all its founders answer and most are formatted",
				"group", charter.ID.String(), "silent", silent, "not_founding", unwilling)
		case got := <-answers:
			answered := func(site string) bool { return site == got.site }
			switch got.past {
			case wire.Echo_USED:
				return false, nil
			case wire.Echo_FOUNDING:
				silent, unwilling = slices.DeleteFunc(silent, answered), slices.DeleteFunc(unwilling, answered)
			case wire.Echo_BLANK:
				silent = slices.DeleteFunc(silent, answered)
			case wire.Echo_UNKNOWN:
			}
		}
	}
	return true, nil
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
