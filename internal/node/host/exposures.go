package host

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/internal/core/replica/lineage"
	"example.com/kestrel/internal/shared/durable"
)

// exposuresFile is empty, and lies beside the replicas' folders. The counts are in its name, so they cannot be half written.
const exposuresFile = "exposed-%d-%d"

// exposures is the lineage.Exposures that a node's replicas share.
type exposures struct {
	dir           string
	disks, proofs atomic.Uint64
	saving        sync.Mutex
}

func (e *exposures) load(dir string) error {
	e.dir = dir
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		var disks, proofs uint64
		if _, err := fmt.Sscanf(entry.Name(), exposuresFile, &disks, &proofs); err == nil {
			e.disks.Store(max(e.disks.Load(), disks))
			e.proofs.Store(max(e.proofs.Load(), proofs))
		}
	}
	return err
}

// total reads the proofs last, and add counts them first. A replica that saw only the disk exposed would take its own proof to clear it.
func (e *exposures) total() lineage.Exposures {
	disks := e.disks.Load()
	return lineage.Exposures{Disks: disks, Proofs: e.proofs.Load()}
}

func (e *exposures) path() string {
	total := e.total()
	return filepath.Join(e.dir, fmt.Sprintf(exposuresFile, total.Disks, total.Proofs))
}

// add tells the other replicas at once, and returns when the count is saved.
func (e *exposures) add(more lineage.Exposures, whenSpace func(func() error) error) error {
	e.saving.Lock()
	defer e.saving.Unlock()
	old := e.path()
	e.proofs.Add(more.Proofs)
	e.disks.Add(more.Disks)
	if err := whenSpace(func() error { return errors.Join(os.WriteFile(e.path(), nil, 0o600), durable.Sync(e.dir)) }); err != nil {
		return err
	}
	return os.RemoveAll(old)
}

// exposures implements replica.Config.Exposures, which is asked at every message.
func (r *runner) exposures(more lineage.Exposures) lineage.Exposures {
	h := r.host
	if more != (lineage.Exposures{}) {
		if err := h.exposures.add(more, h.resources.disk.WhenSpace); err != nil {
			r.fail(err)
		}
	}
	return h.exposures.total()
}

// machineID tells this machine from others, as far as a process can. A container may have only a host name.
func machineID() uint64 {
	id, _ := os.ReadFile("/etc/machine-id")
	name, _ := os.Hostname()
	return xxhash.Sum64(append(id, name...))
}
