package search

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/searchwire"
)

// RollFile keeps on disk which hosts a site expects, for when its whole region restarts. Members
// remember them too, so a failure of the disk does not stop search.
type RollFile struct {
	service *Service
	path    string
	log     *slog.Logger
	saved   *searchwire.Roll
}

// OpenRoll reminds the service, before Run, of the hosts of its last run.
func (s *Service) OpenRoll(dataDir string, log *slog.Logger) *RollFile {
	f, roll := &RollFile{service: s, path: filepath.Join(dataDir, "search-roll"), log: log}, &searchwire.Roll{}
	rollErr := readRoll(f.path, roll)
	if rollErr == nil && len(roll.Missing)+len(roll.Absent) > 0 {
		f.saved = roll
		s.node.Remember(roll)
	}
	retired, hosts, retiredErr := openRetired(filepath.Join(dataDir, "search-retired"), time.Now())
	s.retired = retired
	s.node.RememberRetired(hosts)
	if err := errors.Join(rollErr, retiredErr); err != nil {
		log.Warn("cannot read which hosts the site had", "dir", dataDir, "error", err)
	}
	return f
}

// Run saves each change of the roll until ctx ends.
func (f *RollFile) Run(ctx context.Context) error {
	for running, failing := true, false; running; {
		running = sleep.For(ctx, gossip.Interval)
		err := errors.Join(f.save(f.service.roll.Load()), f.service.retired.prune(time.Now()))
		if err != nil && !failing {
			f.log.Warn("cannot save which hosts the site has", "file", f.path, "error", err)
		}
		failing = err != nil
	}
	return nil
}

func (f *RollFile) save(roll *searchwire.Roll) error {
	if roll == nil {
		return nil
	}
	hosts := &searchwire.Roll{Missing: slices.Concat(roll.Heard, roll.Missing), Absent: roll.Absent}
	if slices.Sort(hosts.Missing); slices.Equal(hosts.Missing, f.saved.GetMissing()) && slices.Equal(hosts.Absent, f.saved.GetAbsent()) {
		return nil
	}
	err := renameio.WriteFile(f.path, wire.Encode(hosts), 0o600, renameio.WithTempDir(filepath.Dir(f.path)))
	if err == nil {
		f.saved = hosts
	}
	return err
}
