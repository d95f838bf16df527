package backupfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"example.com/kestrel/internal/config/yamlfile"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/disk/wal"
)

// LedgerName is the ledger's file, by default beside the backups.
const LedgerName = "kestrel-generations.yaml"

const ledgerVersion = 1

// ErrSpent says that a generation is not above one that an earlier restore entered.
var ErrSpent = errors.New("the generation is spent")

// A backup cannot know of restores that came after it, and neither can a new cluster. The ledger does.
type ledger struct {
	Version  int       `yaml:"version"`
	Restores []Restore `yaml:"restores"`
}

// Restore is a line of the ledger.
type Restore struct {
	Generation uint32 `yaml:"generation"`
	ClusterID  string `yaml:"cluster_id"`
	// Pending is the incarnation of a cluster that has yet to be seen in the generation.
	Pending uint64 `yaml:"pending,omitempty"`
}

// StartLedger makes a ledger, unless there is one. It begins with the generation that a cluster is in, if that was restored.
func StartLedger(path string, present Restore) error {
	l := ledger{Version: ledgerVersion}
	if present.Generation > 0 {
		l.Restores = []Restore{present}
	}
	data, err := yamlfile.Encode(l)
	if err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o644))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // At worst a temporary name stays.
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync()); err != nil {
		return err
	}
	if err := publish(file, path); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// Claim records that a cluster is about to enter a generation, or with dryRun only checks that it
// may. It is called again, with entered, once the cluster has.
//
// The highest generation may be claimed again only to resume: by the cluster that is in it, or that
// never got there. The ID alone shows neither, since wiped sites can found a cluster under it again.
func Claim(path string, restore Restore, entered, dryRun bool) error {
	dir := filepath.Dir(path)
	if _, err := os.Stat(dir); err != nil {
		return err
	}
	lock, err := datadir.Lock(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	l := ledger{Version: ledgerVersion}
	data, err := yamlfile.Read(path)
	if err == nil {
		err = yamlfile.Decode(data, &l)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w", path, err)
	}
	if l.Version != ledgerVersion {
		return fmt.Errorf("%s has version %d; this release reads %d", path, l.Version, ledgerVersion)
	}
	var highest Restore
	for _, earlier := range l.Restores {
		if earlier.Generation >= highest.Generation {
			highest = earlier
		}
	}
	again := restore.Generation == highest.Generation && restore.ClusterID == highest.ClusterID &&
		(entered || restore.Pending != 0 && restore.Pending == highest.Pending)
	if entered {
		restore.Pending = 0
	}
	switch {
	case !again && restore.Generation <= highest.Generation:
		return fmt.Errorf("%w: by %s, cluster %s was restored into generation %d, so the new one must be higher",
			ErrSpent, path, highest.ClusterID, highest.Generation)
	case restore == highest:
		return nil
	case dryRun:
		trial, err := renameio.NewPendingFile(path, renameio.WithTempDir(dir))
		if err != nil {
			return err
		}
		return trial.Cleanup()
	}
	l.Restores = append(slices.DeleteFunc(l.Restores, func(earlier Restore) bool { return again && earlier == highest }), restore)
	if data, err = yamlfile.Encode(l); err != nil {
		return err
	}
	if err := renameio.WriteFile(path, data, 0o644); err != nil {
		return err
	}
	return wal.Sync(dir)
}
