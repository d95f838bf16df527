package search

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/durable"
	"example.com/kestrel/internal/wire/hostwire"
	"example.com/kestrel/internal/wire/searchwire"
)

const (
	changesFile = "search-changes"
	// unsavedFile is empty, so a full disk can take it. It says that hosts have arrived whose names neither the disk nor the cell has.
	unsavedFile = "search-unsaved"
)

// outboxFile keeps on disk the changes to the inventory that have yet to commit. It is usually empty, and is replaced whole.
// Only write runs off the service's goroutine.
type outboxFile struct {
	dir string
	log *slog.Logger
	// replace writes a file durably.
	replace func(path string, content []byte) error
	// leftovers are removed once the file has what they say.
	leftovers []string

	// saved is the version that the last save had, and begun that of the one under way. They are equal if none is.
	saved, begun uint64
	// thisSave is closed when the save under way ends, and nextSave when the one after it does.
	thisSave, nextSave chan struct{}
	// retryAt is when to save though nothing has changed. It is Forever unless the last save failed, there are leftovers, or there is no file.
	retryAt clock.Time
}

// OpenOutbox reminds the service, before Run, of what its last run had yet to commit.
func (s *Service) OpenOutbox(dataDir string, log *slog.Logger) {
	f := &outboxFile{dir: dataDir, log: log, replace: replace, nextSave: make(chan struct{}), retryAt: clock.Forever}
	s.outbox = f
	saved := &searchwire.SavedChanges{}
	err := readSealed(filepath.Join(dataDir, changesFile), saved)
	if errors.Is(err, fs.ErrNotExist) {
		// A disk without the file could pass for one of an old release.
		err, f.retryAt = nil, clock.Never
	}
	if f.leftovers = rollFiles(dataDir); saved.Outbox == nil && len(f.leftovers)+len(saved.Changes) > 0 {
		saved.Outbox, err = convertRoll(dataDir, saved.Changes, err)
	}
	if _, statErr := os.Stat(filepath.Join(dataDir, unsavedFile)); statErr == nil {
		err = errors.Join(err, errors.New("the disk was full or failing while hosts arrived, or is from a release that saved none"))
	}
	if len(f.leftovers) > 0 {
		f.retryAt = clock.Never
	}
	s.node.Remember(saved.Outbox)
	// The damage stays on disk until the nameless host has been saved in its place.
	if err != nil {
		s.node.AwaitNameless()
		log.Warn("cannot tell which hosts the site had yet to list, so it is flagged until `kestrel report --forget-silent`", "dir", dataDir, "error", err)
	}
}

// saving returns a channel that is closed once a version has been saved or has failed to be, or nil if that is past.
func (f *outboxFile) saving(version uint64) <-chan struct{} {
	switch {
	case f == nil || version <= f.saved:
		return nil
	case version <= f.begun:
		return f.thisSave
	}
	return f.nextSave
}

// saveOutbox starts a save if one is needed and none is under way. Reports are taken even if the disk fails.
func (s *Service) saveOutbox(now clock.Time) {
	f := s.outbox
	if f == nil || f.thisSave != nil || s.node.OutboxVersion() == f.saved && now < f.retryAt {
		return
	}
	outbox := s.node.Outbox()
	f.begun, f.thisSave, f.nextSave = s.node.OutboxVersion(), f.nextSave, make(chan struct{})
	s.tasks.Go(func() {
		err := f.write(outbox)
		s.post(func(now clock.Time) { s.endSave(outbox, err, now) })
	})
}

func (s *Service) endSave(outbox *searchwire.Outbox, err error, now clock.Time) {
	f := s.outbox
	if err != nil && (f.retryAt == clock.Forever || f.retryAt == clock.Never) {
		f.log.Warn("cannot save which hosts the site has yet to list", "dir", f.dir, "error", err)
	}
	if f.retryAt = clock.Forever; err != nil {
		f.retryAt = now.Add(gossip.Interval)
	}
	// A host that is neither saved nor listed would not outlast a crash.
	if err != nil && hasArrivals(outbox) {
		s.node.Refused(now)
	}
	s.node.Saved(f.begun, now)
	close(f.thisSave)
	f.saved, f.thisSave = f.begun, nil
}

func hasArrivals(outbox *searchwire.Outbox) bool {
	return slices.ContainsFunc(outbox.Own, func(change *hostwire.Listing) bool { return !change.Struck })
}

func (f *outboxFile) write(outbox *searchwire.Outbox) error {
	path, unsaved := filepath.Join(f.dir, changesFile), filepath.Join(f.dir, unsavedFile)
	err := f.replace(path, seal(&searchwire.SavedChanges{Outbox: outbox}))
	if err != nil && hasArrivals(outbox) {
		return errors.Join(err, MarkUnsaved(f.dir))
	}
	// All arrivals have committed, so what a full disk still has could only bring back hosts that have retired since.
	obsolete := append(slices.Clone(f.leftovers), unsaved)
	if err != nil {
		obsolete = append(obsolete, path)
	}
	for _, path := range obsolete {
		if removeErr := os.Remove(path); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr, durable.Sync(f.dir))
		}
	}
	return err
}

// MarkUnsaved has the next service that opens a data directory await hosts whose names are lost.
func MarkUnsaved(dataDir string) error {
	return errors.Join(os.WriteFile(filepath.Join(dataDir, unsavedFile), nil, 0o600), durable.Sync(dataDir))
}

func replace(path string, content []byte) error {
	dir := filepath.Dir(path)
	if err := renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(dir)); err != nil {
		return err
	}
	return durable.Sync(dir)
}
