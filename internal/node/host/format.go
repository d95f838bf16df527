package host

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/shared/durable"
)

// Formats are in names, so they cannot be half written, and a release finds a newer one before it has
// opened anything. Every release refuses a name with the prefix that it does not know.
const (
	replicasPrefix = "replicas-v"
	// replicasDir names the layout of the replicas' files.
	replicasDir = replicasPrefix + "1"
	// logFormatPrefix and a replica.Format name an empty file, which says that logs may have entries of that format.
	logFormatPrefix = replicasDir + ".log-format-"
)

// CheckFormat refuses a data directory of a format that is too new, and otherwise returns the one to go on in.
func CheckFormat(dataDir string) (replica.Format, error) {
	entries, err := os.ReadDir(dataDir)
	if err != nil {
		return 0, err
	}
	newest := replica.BaseFormat
	for _, entry := range entries {
		name := entry.Name()
		if !strings.HasPrefix(name, replicasPrefix) || name == replicasDir {
			continue
		}
		format, err := strconv.ParseUint(strings.TrimPrefix(name, logFormatPrefix), 10, 32)
		if err != nil || replica.Format(format) > replica.CurrentFormat {
			return 0, fmt.Errorf("%s holds %s, a format that this release cannot read; it knows %s and log formats up to %d: upgrade this node",
				dataDir, name, replicasDir, replica.CurrentFormat)
		}
		newest = max(newest, replica.Format(format))
	}
	return newest, nil
}

// DeclareFormat makes the releases that lack a format refuse the data directory.
func DeclareFormat(dataDir string, format replica.Format) error {
	file, err := os.OpenFile(filepath.Join(dataDir, fmt.Sprint(logFormatPrefix, format)), os.O_CREATE|os.O_RDONLY, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), durable.Sync(dataDir))
}

// declareFormat must come before a replica saves anything.
func (h *Host) declareFormat() error { return DeclareFormat(h.DataDir, h.Format()) }
