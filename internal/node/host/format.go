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

// CheckFormat refuses a data directory that a newer release has written.
func CheckFormat(dataDir string) error {
	entries, err := os.ReadDir(dataDir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, replicasPrefix) && !knowsFormat(name) {
			return fmt.Errorf("%s holds %s, a format that this release cannot read; it knows %s and log formats up to %d",
				dataDir, name, replicasDir, replica.CurrentFormat)
		}
	}
	return nil
}

func knowsFormat(name string) bool {
	format, err := strconv.ParseUint(strings.TrimPrefix(name, logFormatPrefix), 10, 32)
	return name == replicasDir || err == nil && replica.Format(format) <= replica.CurrentFormat
}

// declareFormat makes older releases refuse the data directory, since they would misread this one's
// entries. It must come before a replica saves anything.
func (h *Host) declareFormat() error {
	file, err := os.OpenFile(filepath.Join(h.DataDir, fmt.Sprint(logFormatPrefix, replica.CurrentFormat)), os.O_CREATE|os.O_RDONLY, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), durable.Sync(h.DataDir))
}
