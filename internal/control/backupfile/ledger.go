package backupfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/google/renameio/v2"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/yamlfile"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/shared/durable"
)

// LedgerName is the ledger's file, by default beside the backups.
const LedgerName = "kestrel-generations.yaml"

const (
	ledgerVersion = 1
	lockPatience  = 5 * time.Second
	maxLinks      = 40
)

// ErrSpent says that a generation is not above one that an earlier restore entered.
var ErrSpent = errors.New("the generation is spent")

// A backup cannot know of restores that came after it, and neither can a new cluster. The ledger does.
type ledger struct {
	Version  int       `yaml:"version"`
	Restores []Restore `yaml:"restores"`
}

// Restore is a line of the ledger. One of generation 0 says that a cluster's backups had not been restored when it was written.
type Restore struct {
	Generation uint32 `yaml:"generation"`
	ClusterID  string `yaml:"cluster_id"`
	// Pending is the incarnation of a cluster that has yet to be seen in the generation.
	Pending uint64 `yaml:"pending,omitempty"`
}

func readLedger(path string) (ledger, error) {
	l := ledger{Version: ledgerVersion}
	data, err := yamlfile.Read(path)
	if err == nil {
		err = yamlfile.Decode(data, &l)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return l, fmt.Errorf("%s: %w", path, err)
	}
	if l.Version != ledgerVersion {
		return l, fmt.Errorf("%s has version %d; this release reads %d", path, l.Version, ledgerVersion)
	}
	for i, line := range l.Restores {
		if line.Generation == 0 && line.Pending != 0 {
			l.Restores[i] = unrestored(line.ClusterID, line.Pending)
		}
	}
	return l, nil
}

func (l ledger) write(path string) error {
	data, err := yamlfile.Encode(l)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, data, 0o644)
}

func (l ledger) highest() (highest Restore) {
	for _, earlier := range l.Restores {
		if earlier.Generation >= highest.Generation {
			highest = earlier
		}
	}
	return highest
}

// covers reports whether the ledger knows at least as much as a cluster does of the restores of its records.
func (l ledger) covers(cluster Restore) bool {
	return l.highest().Generation >= max(cluster.Generation, 1) || slices.Contains(l.Restores, cluster)
}

// lineOf is what a backup's cluster can tell a ledger.
func lineOf(generation uint32, summary *kestrelv1.BackupSummary) Restore {
	if generation > 0 {
		return Restore{Generation: generation, ClusterID: summary.ClusterId}
	}
	return unrestored(summary.ClusterId, summary.Incarnation)
}

// unrestored is a line of generation 0. It has the incarnation in its ID, since 0.3.0 refuses a ledger with any other field.
func unrestored(clusterID string, incarnation uint64) Restore {
	return Restore{ClusterID: fmt.Sprintf("%s/%d", clusterID, incarnation)}
}

// followLinks returns the file that a path stands for, which need not exist. Its folder must.
func followLinks(path string) (string, error) {
	for range maxLinks {
		// Cleaning a path would take a ".." back through a linked folder by its name alone.
		dir, name := filepath.Split(path)
		dir, err := filepath.EvalSymlinks(cmp.Or(dir, "."))
		if err != nil {
			return "", err
		}
		file := filepath.Join(dir, name)
		if path, err = os.Readlink(file); errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EINVAL) {
			return file, nil
		} else if err != nil {
			return "", err
		}
		if !filepath.IsAbs(path) {
			path = dir + string(filepath.Separator) + path
		}
	}
	return "", fmt.Errorf("%s: %w", path, syscall.ELOOP)
}

// lockLedger waits a little for another command, which holds the lock for one write. It returns the file to
// write: replacing a link would hide the restore from all who share its target.
func lockLedger(path string) (string, io.Closer, error) {
	path, err := followLinks(path)
	if err != nil {
		return "", nil, err
	}
	for deadline := time.Now().Add(lockPatience); ; time.Sleep(lockPatience / 100) {
		if lock, err := datadir.Lock(filepath.Dir(path)); !errors.Is(err, datadir.ErrInUse) || time.Now().After(deadline) {
			return path, lock, err
		}
	}
}

// NoteBackup starts or updates a ledger with the cluster of a backup, which is in some generation.
func NoteBackup(path string, generation uint32, summary *kestrelv1.BackupSummary) error {
	line := lineOf(generation, summary)
	if l, err := readLedger(path); err != nil || l.covers(line) {
		return err
	}
	path, lock, err := lockLedger(path)
	if err != nil {
		return err
	}
	defer lock.Close()
	l, err := readLedger(path)
	if err != nil || l.covers(line) {
		return err
	}
	l.Restores = append(l.Restores, line)
	return l.write(path)
}

// Covers reports whether a ledger would know of the restores of a backup in some generation. One that another cluster's
// backup has started, or that is older than this backup, would not.
func Covers(path string, generation uint32, summary *kestrelv1.BackupSummary) (bool, error) {
	l, err := readLedger(path)
	return err == nil && l.covers(lineOf(generation, summary)), err
}

// Claim records that a cluster is about to enter a generation, or with dryRun only checks that it
// may. It is called again, with entered, once the cluster has.
//
// The highest generation may be claimed again only to resume: by the cluster that is in it, or that
// never got there. The ID alone shows neither, since wiped sites can found a cluster under it again.
func Claim(path string, restore Restore, entered, dryRun bool) error {
	path, lock, err := lockLedger(path)
	if err != nil {
		return err
	}
	defer lock.Close()
	l, err := readLedger(path)
	if err != nil {
		return err
	}
	highest := l.highest()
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
		trial, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)))
		if err != nil {
			return err
		}
		return trial.Cleanup()
	}
	l.Restores = append(slices.DeleteFunc(l.Restores, func(earlier Restore) bool { return again && earlier == highest }), restore)
	return l.write(path)
}
