package host

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"example.com/kestrel/internal/shared/durable"
)

// forgottenSuffix names the files of a retired cell's replica, which may hold its last writes.
const forgottenSuffix = ".retired"

// Forget takes the replicas of some retired cells out of use in a data folder that no node has open, and returns the
// names of those that it had. It deletes nothing and leaves other groups alone, whose majority may need this disk.
func Forget(dataDir string, cells []string) (forgotten []string, err error) {
	h := &Host{Config: Config{DataDir: dataDir}}
	groups, err := h.savedGroups()
	for _, id := range groups {
		if !id.IsCell() || !slices.Contains(cells, id.String()) {
			continue
		}
		dir := h.replicaDir(id)
		if err := errors.Join(os.Rename(dir, forgottenName(dir)), durable.Sync(filepath.Dir(dir))); err != nil {
			return forgotten, err
		}
		forgotten = append(forgotten, id.String())
	}
	return forgotten, err
}

// forgottenName is the first of DIR.retired, DIR.2.retired and so on that is free. Any of them may hold the only copy of a write.
func forgottenName(dir string) string {
	name := dir + forgottenSuffix
	for serial := 2; ; serial++ {
		if _, err := os.Lstat(name); err != nil {
			return name
		}
		name = fmt.Sprintf("%s.%d%s", dir, serial, forgottenSuffix)
	}
}
