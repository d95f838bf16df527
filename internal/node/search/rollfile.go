package search

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/durable"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire/searchwire"
)

// unsyncedFile says that hosts' returns may be missing.
const unsyncedFile = "search-unsynced"

// RollFile keeps on disk which hosts a site expects, which after a restart may be newer than its region knows. Members
// remember them too, so a failure of the disk does not stop search.
type RollFile struct {
	service *Service
	path    string
	log     *slog.Logger
	saved   *searchwire.Roll
	// warning is an empty file which says that hosts' returns may be missing from the others. warned says that it may exist.
	warning string
	warned  bool
}

// OpenRoll reminds the service, before Run, of the hosts of its last run.
func (s *Service) OpenRoll(dataDir string, log *slog.Logger) *RollFile {
	f, roll := &RollFile{service: s, path: filepath.Join(dataDir, "search-roll"), log: log}, &searchwire.Roll{}
	s.changes = &changeFile{path: filepath.Join(dataDir, "search-changes"), flush: durable.Sync}
	rollErr := readSealed(f.path, roll)
	if rollErr == nil && len(roll.Seen) == 0 {
		rollErr = errDamaged
	}
	if rollErr != nil {
		roll = nil
	}
	if errors.Is(rollErr, fs.ErrNotExist) {
		rollErr = nil
	}
	changes, changesErr := s.changes.open()
	s.node.Remember(roll, changes)
	f.warning = filepath.Join(dataDir, unsyncedFile)
	if _, err := os.Stat(f.warning); !errors.Is(err, fs.ErrNotExist) {
		f.warned = true
		s.node.DoubtArrivals()
	}
	// The damage stays on disk until a roll has been saved that lists the nameless host.
	if err := errors.Join(rollErr, changesErr); err != nil {
		s.node.AwaitNameless()
		log.Warn("cannot read which hosts the site had, so it is flagged until `kestrel report --forget-silent`", "dir", dataDir, "error", err)
	}
	return f
}

// Run saves each change of the roll until ctx ends.
func (f *RollFile) Run(ctx context.Context) error {
	for running, failing := true, false; running; {
		running = sleep.For(ctx, gossip.Interval)
		err := errors.Join(f.warn(clock.Now()), f.save(f.service.roll.Load()))
		if err != nil && !failing {
			f.log.Warn("cannot save which hosts the site has", "file", f.path, "error", err)
		}
		failing = err != nil
	}
	return nil
}

// warn keeps the warning on disk for as long as that is slow, and until a roll has taken in an earlier run's.
func (f *RollFile) warn(now clock.Time) error {
	changes, dir := f.service.changes, filepath.Dir(f.path)
	switch slow := now < clock.Time(changes.slowUntil.Load()); {
	case slow && !changes.hasty.Load():
		f.warned = true
		err := errors.Join(os.WriteFile(f.warning, nil, 0o600), changes.flush(f.warning), changes.flush(dir))
		changes.hasty.Store(err == nil)
		return err
	case !slow && f.warned && f.saved != nil:
		changes.hasty.Store(false)
		if err := errors.Join(changes.flush(changes.path), changes.flush(dir)); err != nil {
			return err
		}
		f.warned = false
		return os.RemoveAll(f.warning)
	}
	return nil
}

func (f *RollFile) save(roll *searchwire.Roll) error {
	if roll == f.saved {
		return nil
	}
	if err := replace(f.path, seal(roll)); err != nil {
		return err
	}
	f.saved = roll
	return f.service.changes.prune(roll)
}
